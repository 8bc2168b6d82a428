# K8: a truncate deleted rows of an unrecorded source

## How it showed

The project's own records reasoned it: d315750 did not record the source table of its imports.

## Cause

A table without a record, or with one that was made later, counted as having one source.

## Fix

The first record says whether the table was empty. A truncate is refused unless it was, or the record is in snapshot 1.

Rows of d315750's imports cannot be told from those of a CSV import, since both have random writer ids. A table that was filled by any
other writer first therefore needs `--truncate-unknown-rows`.

## Test

`ImportValuesTest.refusesATruncateOfRowsFromBeforeTheSourceWasRecorded`.
