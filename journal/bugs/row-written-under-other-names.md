# LOSS-20: a row that was read under one schema was written under another's names

Independent testing of 0.2.0 found it. A job ran the documented read-and-update loop while another client replaced a column or exchanged two names.
Each acknowledged update then erased the new column, or exchanged the two values: 20 of 20 rows. Java had the same fault.

## Cause

A read has the names of its snapshot, a write those of its handle, and the server converts by field id. A replaced column can leave the Arrow schema
unchanged, so the client could not see the difference. A stock client had the reverse race: it reads, names are exchanged, and it writes in the latest schema.

## Options

| Option | Result |
|---|---|
| Move the handle to each schema that it reads | Changes the meaning of a program's literal names, and of retries |
| Refuse every reused name on the server | Stops the writers that never read, whose conversion by field id is right |
| Ask for the read snapshot's schema before a write | One more call in each read and update |
| Resolve the names in the schema that was read | A row can mix read and literal values, so its meaning is not determined |
| Replies carry `field_ids`, and the client compares locally | Chosen |

## Fix

`ReadColumns` records the field id of each name that a handle has returned. A commit that gives such a name another meaning gets `SCHEMA_CHANGED`, unless its sequence is
published or has an unknown outcome. The committer refuses a conditional commit if a name denotes different columns in its base and its schema, which covers every client and rows from SQL.
The first attempt compared the descriptor's `schemaSnapshotId`, and refused nothing: that is the schema after the gateway's conversion.

An unconditional write of rows from SQL or another handle cannot be told from literal rows, and is still converted by field id.

## Cost

A map lookup for each written column. After a name was reused, a handle that reads earlier snapshots cannot write that name, and a base must not precede the reuse.

## Tests

`test_read_schemas.py`; `ClientSchemaTest.refusesANameThatAReadHasGivenToAnotherColumn` and `refusesABaseInWhichANameDenotesAnotherColumn`.
