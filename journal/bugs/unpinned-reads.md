# OTHER-2: running reads got SNAPSHOT_EXPIRED

**Found by** independent tests of the table, of SQL and of client histories.

| Read | Cause | Fix |
|---|---|---|
| A scan of a snapshot that a tag or follower kept | It took no pin | A `SINGLE_SNAPSHOT` pin keeps that snapshot as a tag does |
| A scan after a gateway's pause | The lease was renewed at an expired snapshot, which always failed | Expired snapshots are dropped, and a new read renews an overdue lease |
| A SQL scan that opens late, or a key lookup | The latest snapshot was pinned only when a scan opened | The first reference pins the head |
| A lookup batch of more than 8,192 keys | Its later parts had no pin | It pins its snapshot until its last reply |
| `snapshots()` | It read the times of ids that had expired since | It omits those |

An ordinary pin cannot keep a tagged snapshot below the floor, and above it a long backup would keep all later snapshots. A pin for `snapshots()`
was rejected, since polling it would stop expiry.

**Cost.** These reads write one coordinator entry, unless the gateway's lease already covers them.

**Tests.** `ReadPinScenarioTest`, `test_keeps_the_snapshot_of_a_lookup_batch_whose_reader_pauses`, `QueryPinTest`.
