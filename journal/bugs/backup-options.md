# The backup of a tag had the latest options

## How it showed

An independent test of the operator's tools tagged a table, dropped its `sum` column, and restored a backup of the tag. The column was back, but no longer summed.

## Cause

`describe_table` reverts only the columns of the latest definition, which has no history of its options.

## Fix

With `definition_snapshot_id`, it reads the definition from that snapshot's own manifest. A backup uses that.

## Test

`test_restores_the_added_columns_and_the_options_of_the_tag`.
