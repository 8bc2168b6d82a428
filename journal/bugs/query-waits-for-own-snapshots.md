# OTHER-22: a lone query waits for snapshot memory that it holds itself

**State:** OPEN. No fix has been attempted. It is a regression of [the fix of STOP-27](open-snapshots-exhaust-heap.md): 0.2.0 answers these queries.

**Found by** independent testing of that fix.

**Symptom.** An idle `768m` node has tables of 4,096 buckets after 16 commits: a snapshot takes 17.6 MB, and the budget is 34 MB. A query that names two such tables, or `at_snapshot` of one,
gets `BACKPRESSURE` for `open snapshots` after 3 s, in every attempt, although no other request runs. More memory or fewer buckets avoid it.

**Cause** (from reading). `QueryCatalog.resolveTable` holds each table's head until the query ends, and `HeldSnapshots.holdValue` reserves again for the next table or the earlier snapshot.
`MemoryBudget.hasRoom` counts the query's own reservations as those of others, so the rule that a large request runs alone never applies. `holdEarlierSnapshot` also reserves a whole snapshot,
although it may share nearly all runs with the head. `TableRestore.commitDifference` and `LazySnapshot` hold and wait in the same way.

**Fix left to try.** Give reservations an owner (a query, restore or scan), and leave the owner's bytes out of `otherBytes`. Or let a query keep only a pin and the definition of each head, as it does for earlier snapshots.
The first lets one query exceed the budget by any number of tables, so the second is safer.

The fix of STOP-27 stays: without it such requests end the node, whereas this bug refuses one request.

**Test.** `test_heap_budgets.py::test_answers_a_lone_query_of_a_large_earlier_snapshot`, expected to fail.
