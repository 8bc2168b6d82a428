# A recovered cluster could still serve and delete (LOSS-2, LOSS-4, K7)

Independent tests of operations and storage found it. Coordinator copies from before a `cluster recover` rolled idle tables back, and the remedy
in the status deleted the newer catalog. On S3, a start of the former cluster deleted the new cluster's files as orphans.

## Cause

A recovery left no trace of itself. It deleted the lost cluster's catalog copies, so that cluster's next check found nothing later than its state.

## Fix

A recovery stores a permanent marker before it imports anything (`RecoveryMarker`), and a cluster with a marker fails its catalog check. The marker
can move to nodes that the former cluster never knew, so the check also waits for the members of each cluster that a node has served since.

On S3 the former cluster can still be running (K7). A lease would make safety depend on clocks. Instead each side writes and then reads:
the recovery stores the marker and then searches the heads, and a cluster stores a manifest or catalog copy and then lists the markers
(`FencedObjectStore`). At least one sees the other. A cluster also lists the markers before it deletes.

The former coordinators refuse, and do not take the tables back by themselves. On S3 they cannot know whether their successor runs. The operator
starts the successor or recovers again, and no data is lost either way.

## Cost

On S3, one listing more for each snapshot, catalog copy and batch of deletions, and one every 10 s from each worker and gateway. The file service's
commits are unchanged. A former cluster on S3 that writes nothing answers reads from its last snapshot for up to 10 s.

## Tests

`RecoverySequenceScenarioTest.coordinatorsFromBeforeARecoveryServeNothing` and `S3RecoveryTest`.
