# K15: the advice after a failed import into a sum

## How it showed

A review of the docs reasoned that importing the file again, as the quoted message says, counts rows twice.

## Cause

Only the docs were wrong. For a table with a sum, the command already said to import only the remaining rows.

## Fix

The docs name both messages.

## Test

`test_does_not_advise_repeating_a_failed_import_into_a_sum`, which also passes on d310476.
