# STOP-8: stalled filtered streams hung a gateway or blocked its scans

**Found by** an independent stress test. With 3,000 unread filtered streams, one commit stopped all answers. 352 streams with 450 KB unread each were never evicted, and all scans were refused.

**Cause.** A thousand threads passed the check of direct memory together, since it reserved nothing, and then slept in the JVM's allocator with the pool's lock.
A call counted as blocked only above its send buffer of 1 MiB.

**Fix.** The check reserves its bytes until they are allocated, and [few tasks](lookup-and-stream-memory.md) convert batches. A call is stalled from 16 KiB of unsent output, and queued bytes
are no progress. gRPC does not report that size, so `FlightCall` finds it by lowering the threshold of `isReady` while no listener awaits the notification.

**Cost.** Seven calls of `isReady` a second for each open call.

**Tests.** `test_evicts_stalled_streams_with_little_unread_output` and `test_serves_many_filtered_streams_at_one_commit` in `test_memory_limits.py`.
