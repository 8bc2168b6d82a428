# WRONG-40 (K28): after `cluster recover` on S3, the former cluster served stale rows

**Found by** independent testing of 0.2.0. The former cluster answered from its caches for up to 10 s, and without a limit if it could not reach S3.

**Cause.** It stopped only after a listing had shown the recovery's marker. [A lease was rejected](former-cluster-after-recovery.md) when the fence was built.

**Fix.** Each listing without the marker is a lease of 15 s from its start, on the monotonic clock. Every read of a table's head needs it, as does a listing of the tables, which a tester of the fix found stale, and lists again if it has ended.
The recovery waits for 15.75 s after its marker, before it reads the tables. The poll of 10 s renews the lease, so reads make no further request.

**Cost.** The recovery takes 16 s longer. After 15 s of an S3 outage, a node also refuses the reads that its caches could answer.

**Tests:** `S3RecoveryTest` and `S3EndpointTest.answersNoReadFromItsCachesAfterARecoveryThatItCannotSee`.
