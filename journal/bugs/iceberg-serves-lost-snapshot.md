# WRONG-44: the S3 endpoint served the files of a lost snapshot

**Found by** independent testing of 0.2.0, after a design review had guessed it. An accepted loss issued a snapshot id again, and a gateway that had kept running gave Iceberg readers the lost snapshot's files.

**Cause.** The caches of `ObjectResolver` had only the table id and the snapshot id in their keys. [The fix of the other caches](lost-snapshot-in-caches.md) had missed them.

**Fix.** All four have the table's recovery count in their keys. An engine that has cached an object by its path must still be restarted after an accepted loss.

**Test:** `RecoverySequenceScenarioTest.runningNodeExportsNoFileOfALostSnapshotWhoseIdIsIssuedAgain`.
