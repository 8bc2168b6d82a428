# A stop at a snapshot omitted other rows that wait in a lookup (rest of OTHER-10)

An independent test of the [first fix](flink-field-names-widening-and-stop.md) found two more ways to the missing row.

**Key-ordered lookups** have an operator of their own, which reported no pending rows. It now reports as the other does. The test is `FlinkKeyOrderedLookupTest`.
As an expected failure its lookup took 170 s; it takes 10 s, since the consumer waits for it, and still fails without the fix.

**Unaligned checkpoints.** A barrier overtook rows on their way to a lookup whose queue was empty. The consumer showed the stop snapshot, and the aligned savepoint stored those rows as pending.

Now only an aligned checkpoint moves the consumer to the stop snapshot. An asynchronous operator reports each checkpoint whose barrier could overtake rows. If such a checkpoint has all buckets
at the stop and no pending row, the enumerator suspends the job's unaligned checkpoints until one confirms the stop. The plan, the operator ids and the state are unchanged.

It costs one more call to the job manager for each subtask and checkpoint, and two more private fields of Flink. Under backpressure the aligned checkpoint takes as long as the savepoint
would. Its expiry [failed the job at first](flink-stop-fails-job-under-backpressure.md). A job without a stop snapshot, a consumer or an asynchronous operator keeps its unaligned checkpoints.

Rejected after reading Flink's source, without being built:

- Refusing unaligned checkpoints refuses jobs that end right.
- Disabling them on the exchanges before the lookup slows every checkpoint of a backfill, and misses the round-robin edges that Flink adds after planning.
- Waiting for a checkpoint without in-flight data might never end, since watermarks and latency markers count as data.

The tests are `FlinkUnalignedStopTest` and `FlinkKeyOrderedLookupTest`. With `execution.buffer-timeout.enabled=false` a row stays in its output buffer until a barrier overtakes it, so they
need no timing. Three cases fail without the fix; the one with an alignment timeout checks that the consumer still arrives. Two first queries, a `GROUP BY` of the primary key and a `UNION ALL`,
passed without the fix. A first check that unaligned checkpoints resume failed with it, because Flink's statistics count only a checkpoint with in-flight data as unaligned; latency markers now supply that data.
