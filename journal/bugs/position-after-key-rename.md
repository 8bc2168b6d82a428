# OTHER-7: `commitPosition` failed after the rename of a key column

## How it showed

An independent test of the clients got `INVALID_ARGUMENT`.

## Cause

The writer sent the current key schema of its `Table` with its own, earlier `schema_snapshot_id`.

## Fix

A writer gets a copy of the handle, which later alterations do not move.

## Test

`ClientSchemaTest`.
