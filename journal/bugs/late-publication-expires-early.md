# History expired early after a late publication

**Found by** an independent test of retention under faults. With retentions of 40 s and a commit in flight during a coordinator outage of 40 s, that
commit's changes and the previous snapshot were `SNAPSHOT_EXPIRED` about 10 s after its reply. A stalled manifest write did the same.

**Cause.** Expiry counted from the successor's timestamp, which is fixed before the manifest and the head update.

**Fix.** Snapshots, changes and consumers expire only from a time by which the successor had certainly been published. Timestamps and formats are unchanged.

| Bound | Needed because |
|---|---|
| The next snapshot's timestamp | It is stored for every snapshot but the head |
| `PublicationTimes`: when this node first saw a head, for up to 16 heads | It is exact. It outlasts a term, since readers of the present keep raising an idle table's timestamp floor |
| The timestamp floor, if it is after the head's timestamp | It outlasts the node. Maintenance raises it once a head has lasted from one pass to the next, and before suspension |

For the last bound, a floor that waits for a publication is now at least the time at which that ended, and a gateway reads its floor after it has begun its term.
Maintenance never waits for a publication.

| Rejected without an implementation | Reason |
|---|---|
| Refusing a head update with an old timestamp | It needs a threshold, a slow disk could never commit, and a logged update can still be committed after an outage |
| Storing the time of the head update | It changes the coordinator's formats |
| Counting from the start of each term | Idle tables would never expire |

**Cost.** One log entry and one catalog copy when a table stops changing. Where only the next timestamp or a later floor is known, one more snapshot and its changes
are kept for up to another retention. That includes the last commit of each table before the upgrade.

**Not changed.** `writer_retention` counts from timestamps, as part of the manifest format. A timestamp is later than the time at which its commits were sent.

**Tests.** `LatePublicationScenarioTest`, `PublicationTimesTest`.
