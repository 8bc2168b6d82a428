# OTHER-7: a rename failed S3 requests of a loaded snapshot

An independent test of the connectors renamed a table in a loop, and 12 of 600 requests for its manifest lists got status 404.

## Cause

`ObjectResolver` read the name by the table id, and then opened the table by that name. The JDBC list of columns did the same.

## Fix

`TableService.openTable(TableState)` opens the table of a record that has been read, whatever its name is by then.

## Test

`TableNameAccessTest.servesObjectsDuringRenames`.
