# ACCESS-3: S3 applied the grants of a dropped table's former name

An independent stress test renamed `staging` to `payroll`, committed a row and dropped the table. A token for `staging` got status 403 for the
data file before the drop, and the file after it.

## Cause

`ObjectResolver` checked the right on the name in the node's membership view. For a table that the view lacks, that falls back to the name under
which the node first opened it, and a cached snapshot was not validated for 30 s. The view can also be behind a rename.

## Fix

Every S3 request reads the table's record from the coordinator, and checks the name in it. Removing only the fallback would have left the stale
name between a rename and the next view.

It costs one coordinator read a request. Without a coordinator quorum, requests now get 503 also for a cached snapshot.

## Test

`TableNameAccessTest.checksCurrentNameAndRefusesDroppedTable`.
