# Does each guard have a test that fails without it?

The protocol was designed on an executable model with 28 guards, each of which the model needs. A passing test suite
does not show that the Java code's counterparts are tested, so each was removed from the real code in turn: the edited
class was compiled into a directory at the front of the class path, and the tests ran until the first failure. The
production code has no switches for this. Code: commit da3e2c2. The table names the first test that failed.

Scenario tests are in `fault-tests` (`Commit`, `Sequence` and `Retention` stand for `...ScenarioTest`); `Engine` stands
for `TableEngineScenarioTest`. The simulated scenarios were written for this exercise, before the mutants ran.

| Guard | Mutation | Failing test | Symptom |
|---|---|---|---|
| check_head | `TableRecord.updateHead`: any snapshot id | `CoordinatorStateTest.updatesHeadOnlyWithCurrentTermNextSnapshotAndRetainedEpoch` | update applied |
| check_term | `TableRecord.updateHead`: any term | `Commit.fencesHeadUpdateThatArrivesAfterItsTimeout` | the late update lands |
| check_orphan_floor | `TableRecord.updateHead`: any epoch | `Retention.preparesAgainWhenOrphanCollectionOvertakesHeadUpdate` | head names a deleted manifest |
| fence_before_refusal | `Committer.updateHead`: refuse after a failed call | `Commit.fencesHeadUpdateThatArrivesAfterItsTimeout` | refusal instead of `COMMIT_UNKNOWN` |
| version_by_result_id | `BucketAssembler`: version = base + 1 | `Commit.ignoresUnpublishedStateWhenFormerOwnerReturns` | unpublished before-image |
| read_changelog_by_slice | Does not apply, see below. `PrepareRound.reassignBuckets`: two results for a bucket | `SimulationTest.keepsEveryPromiseUnderRandomFaults`, seed 4 | committer logs an error |
| check_inputs_live | `Compaction.installOutput`: install without inputs | `Engine.installsOnlyOneOfTwoRacingCompactions` | second output installed |
| check_inputs_by_slice | `Compaction.findInputs`: a live file is enough | `CompactionTest.keepsPreparingAndReadingDuringConcurrentCompactions` | two rows of a key |
| check_inputs_not_by_run_id | Redundant, see below. `findInputs`: the first run id is enough | `TableEnginePropertyTest.matchesMapAtEverySnapshot` | wrong row count |
| apply_full_vector_at_start | `Compaction.mergeInputs`: only the inputs' positions | `Engine.keepsRunWithPositionsAndNoRows` | superseded rows copied |
| mark_superseded_rows | `installOutput`: ignore later published runs | `Engine.compactionDoesNotUndoConcurrentWrites` | two rows of a key |
| mark_same_snapshot_commits | `installOutput`: ignore this snapshot's run | `Engine.compactionDoesNotUndoConcurrentWrites` | two rows of a key |
| store_marks_with_output | Redundant, see below. `installOutput`: marks go to the youngest run, and inputs are compared by run id | `TableEnginePropertyTest.matchesMapAtEverySnapshot` | two rows of a key |
| carry_positions | `mergeInputs`: carry nothing | `Engine.keepsRunWithPositionsAndNoRows` | positions lost |
| keep_empty_run | `installOutput`: drop a run without slices | `Engine.keepsRunWithPositionsAndNoRows` | run lost |
| keep_run_order | `installOutput`: append the output | `Engine.keepsRunWithPositionsAndNoRows` | wrong order |
| keep_tombstones | `MergeOutput.dropUnneededTombstones`: drop all | `Engine.emitsInsertAfterCompactedDelete` | tombstone lost |
| count_deleted_rows_as_held | The same mutant: every older row of a tombstone's key is marked, so ignoring marked rows drops every tombstone | the same | the same |
| mark_copied_tombstones | `installOutput`: start from no positions | `Engine.emitsInsertAfterCompactedDelete` | wrong row count |
| scan_by_slice | `BucketScan`: read to the end of the file | `CompactionTest.movesIdleBucketsOutOfSparseFiles` | exception |
| raise_floor_before_delete | `TableMaintenance.expireSnapshots`: delete first | `Retention.keepsSnapshotWhileItIsScanned` | `DATA_UNAVAILABLE` |
| raise_floor_before_live_set | `TableMaintenance.collectOrphans`: read the head first | `Retention.keepsCommitThatLandsJustBeforeOrphanFloorRises` | head's manifest deleted |
| check_pins_on_expiry | `TableRecord.raiseFloors`: ignore pins | `Retention.keepsSnapshotWhileItIsScanned` | `SNAPSHOT_EXPIRED` |
| | `TableRecord.raiseFloors`: ignore consumers | `Retention.refusesExpiredPositionAndResumesAtFloor` | `SNAPSHOT_EXPIRED` |
| refuse_pin_below_floor | `TableRecord.setPin`, and separately `checkSnapshot`: no floor check | `CoordinatorStateTest.refusesReferencesOutsideTheRetainedRange` | accepted |
| expire_shared_file_by_reference | `GarbageCollector.expireSnapshots`: delete a file with a dead slice | `RetentionTest.expiryAloneLeavesNoOrphans` | retained file missing |
| check_epoch_of_compaction_output | `SnapshotLog.writeSnapshot`: report the manifest's epoch | `SnapshotLogTest.minimumEpochCoversNewObjectsButNotKeptOnes` | wrong epoch |
| retain_checkpoint_chain | `SnapshotLog.listObjects`: only the last manifest | `Retention.collectsDamagedOrphanThatReappearsOnDrainedNode` | `DATA_UNAVAILABLE` |
| retain_changelog_below_snapshot_floor | `GarbageCollector.deleteExpiredObjects`: use the snapshot floor | `Retention.refusesExpiredPositionAndResumesAtFloor` | `DATA_UNAVAILABLE` |

Guards that the model lacks:

| Guard | Mutation | Failing test | Symptom |
|---|---|---|---|
| Submit deduplication | `GatewaySession.submitCommits`: any submit number | `Sequence.appliesDuplicatedSubmissionOnce` | second outcome for a commit |
| Confirmation before sequence answers | `Committer.runAttempt`: no linearizable read | `Sequence.deposedCommitterDoesNotAnswerFromItsStaleHistory` | false `SEQUENCE_GAP` |
| Predecessor hash | `CommitGroup.admitSuccessor`: no comparison | `Sequence.refusesPipelinedSuccessorOfReusedSequence` | successor applied |
| Run bound | `AdmissionControl`: only the pause | `Commit.refusesCommitsAtRunBoundAndRecovers` | fifth run admitted |
| Drained nodes are listed | `StorageCluster.listDrainedNodeIds`: none | `Retention.collectsDamagedOrphanThatReappearsOnDrainedNode` | orphan stays |

## Guards that are absent or redundant

- **read_changelog_by_slice.** The model mixes two owners' results bucket by bucket, so a published changelog file can
  hold changes that lost. The committer takes an owner's result whole or not at all, so no such file exists. The mutant
  breaks that rule instead.
- **check_inputs_not_by_run_id.** In the model a rewrite keeps its run id. Here a changed run gets a new id, so comparing
  all input ids equals comparing the runs: that mutant survived all 79 table tests that ran, as it should. With the id
  also reused, `CompactionTest.movesIdleBucketsOutOfSparseFiles` fails, but on its round limit and not on a wrong row.
- **store_marks_with_output.** Moving the marks to the youngest run survived the table tests and the simulation. The first
  guess was a blind spot. It is not: the move changes that run, so the comparison of whole runs cancels the merge that would
  lose the marks. With both guards removed the property test fails.
