# STOP-2: concurrent lookups and filtered streams exhausted the heap

**Found by** an independent stress test: 32 lookups of 80 MB each, or 400 filtered streams at one commit of 20 MB, ended a `2g` node.

**Cause.** A lookup asked for heap after it had fetched its rows, and nothing bounded the answers that a gateway awaited. Each woken stream got a thread, and copied a batch four times.

**Fix.** An owner reserves three times the estimated rows first, and starts again with more if they exceed the estimate. A gateway has a separate budget for awaited rows:
with one budget, two nodes could each hold what the other's owner needs. Streams convert one batch at a time on a bounded number of tasks, under a reservation.

The node of `BadClientTest` once ran out of heap after this fix. A divided batch kept its finished answers while its other parts waited for their turn, also after
their clients had left. Answers are now dropped at once, and a call that ends cancels its queued lookups.

**Cost.** Large lookups run in turn. The gateway's estimate is the table's mean row size, so it is too low for a lookup that selects only the largest rows; the owner's is corrected.

**Tests.** `test_serves_large_lookups_concurrently` and `test_serves_many_filtered_streams_at_one_commit` in `test_memory_limits.py`.
