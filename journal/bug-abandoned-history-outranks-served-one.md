# A restart restored an abandoned history over the served one

An independent test of the operator's tools started coordinators from old copies while storage nodes with later changes were missing. After their return
the status was clean, and the next plain restart dropped the tables and rows written since. Commit d310476 did the same.

| Cause | Fix |
|---|---|
| A restore raised versions, terms and epochs by constants. If the abandoned history had had a restore too, its numbers were higher, so its catalog copy counted as the later one | They also rise to a floor from the wall clock (`LostCounters`) |
| Only a check without enough nodes recorded the versions that it skipped. With one node missing, and the others old copies, both histories used the same versions | Every check that takes the state for current skips versions and records that, so the returning node stops the cluster |
| Found while testing these: when the operator then gave up the returning changes, a table took the branch with the higher snapshot id, and lost the served commits | The served head stays unless the other descends from it |

Such a `cluster recover --allow-missing-nodes` also printed no report. Each table's report now names the missing nodes, or says that changes are given up.
The script with one late node now ends at the refusal. A copy that then runs the error's remedy finds all later writes.

**Rejected.** An id of the history in each copy tells two histories apart without a clock, but after the loss of all coordinators nothing would say which is the later.
A check that has restored changes records no skipped versions: the copy of one unacknowledged change on a missing node would then stop a cluster after a tolerated fault.
What only that node holds is lost without a report, as in K2.

**Cost.** One log entry, one catalog copy and one stored range for each restart of most coordinators. Versions have 16 digits, which a double holds exactly.
If the clock goes back between two restores, only the constants order them.

**Tests:** `AbandonedHistoryScenarioTest`.
