# K5: corruption could accumulate unseen

## Symptom

The project's own records: the scrubber took 12 days for a TiB, and `verify` once passed over a damaged changelog file.

## Cause

The rate was fixed at 1 MiB/s. `verify` read the changelog like any reader, through the gateway's cache, and no stored manifest. Every check of a copy
read through the page cache.

## Fix

The rate rises so that a cycle takes a day, as far as commits leave it the time. Every check of a copy uses `O_DIRECT`, also that before a trim.

`verify_table` has every holder check its copies of all objects that the table retains, 256 snapshots at a time. It pins nothing, and reports an object only
if the table still retains it afterwards. If a holder does not answer and no other has an intact copy, the result is `DATA_UNAVAILABLE`.

## Alternatives and cost

`POSIX_FADV_DONTNEED` before a read is only advice, and would evict pages that readers use.

`verify` reads three copies of the whole retained history, and scrubbing always reads the disk. The rate was not measured on a large disk. The
device's own cache is not bypassed.

## Tests

`FailedDiskTest.scrubsALargeDiskWithinADay`, `MonitoringTest.verificationFindsAChangelogFileWithoutAnIntactCopy`, `VerificationScenarioTest`,
`PackedObjectsTest.verificationFindsDamageThatThePageCacheHides` and `RemoteObjectStoreTest.findsLostObjectsThatTheCacheHides`.
