# A new table could take the id of another one

**Found by** independent tests of client histories and of the operator's tools, with a client that sends a fixed `table_id` in `create_table`.

| Symptom | Cause | Fix |
|---|---|---|
| Ten minutes after a drop, a new table with that id streamed the dropped table's cached changes, also to a token without `read`, and accepted its positions | The coordinator forgot the id once its objects were deleted | It keeps the last 100,000 such ids beside the dropped names, which a recovery restores |

Letting the server choose every id would need no memory of ids, but programs use the id that they sent.

**Cost.** Up to 1.7 MB in the coordinator's snapshot and in a whole catalog copy. A gateway's first creation lists the catalog copies.

**Tests.** `TableRecordTest.refusesTheIdOfADroppedTableAfterItsObjectsAreDeleted`.
