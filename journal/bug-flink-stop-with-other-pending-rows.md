# A stop at a snapshot omitted other rows that wait in a lookup (rest of OTHER-10, partly open)

An independent test of the [first fix](bug-flink-field-names-widening-and-stop.md) found two more ways to the missing row.

**Key-ordered lookups** have an operator of their own, which reported no pending rows. It now reports as the other does. The test is `FlinkKeyOrderedLookupTest`.
As an expected failure its lookup took 170 s; it takes 10 s, since the consumer waits for it, and still fails without the fix.

**Still open.** With unaligned checkpoints, a barrier overtakes rows on their way to a lookup whose queue is empty. The aligned savepoint then stores them as pending.
No fix was attempted. Refusing unaligned checkpoints there would refuse jobs that end right. The script that shows it depends on timing, so there is no test.
