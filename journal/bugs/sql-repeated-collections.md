# After long statements, every SQL query ran a full collection

Found by an independent test of SQL: after about 20 statements with 1,000 strings in an `IN` list, `SELECT 1` took about 100 ms until the SQL process restarted.

**Cause.** The process collected after each query while its heap exceeded 64 MiB. With 14 MB of live data, the serial collector shrinks the heap only to 66 MiB.

**Fix.** `HeapShrinker` collects only if the heap has grown since the last collection. That alone would keep the heap large after a collection that
overlapped a large query, so it also collects when a query ends that was running at the growth, and once when the process becomes idle.

**Cost.** Under queries that overlap without a pause, the heap can stay at the size that the last collection left.

**Test.** `HeapShrinkerTest` counts the collections of a modelled heap.
