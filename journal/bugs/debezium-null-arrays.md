# An update of another column erased an array

## How it showed

An independent test ran Debezium on PostgreSQL with the default replica identity. After an update of `status`, arrays of 3,000 doubles,
decimals or timestamps were null, and the import had exited with 0.

## Cause

Debezium has a placeholder for an unchanged TOAST value of few array types. For the others it sends null, which the import stored.

## Fix

The event cannot tell that null from a real one, so the import looks up the stored row. If it has an array with an element, and the event has no
before-image of it, the import stops and names `REPLICA IDENTITY FULL` and `--null-arrays`. Keeping the stored array by default would lose a real null.
In a replay the stored array can be a later one, so the import stops only if no repeated event replaces it.

Two earlier versions refused only arrays that they estimated to be large. An independent test got past the first with multi-byte text and with a row that
had shrunk. With the second, Debezium 3.7.1 erased an array of 20 doubles in a table with `toast_tuple_target=128`. The events show neither that setting nor
excluded columns, so no size is safe.

## Cost

Without the full identity, an update that really sets a small array to null now needs `--null-arrays store`. `text[]` has a placeholder, but its schema equals that of `inet[]`, so it is refused too.
An update with such a null costs a lookup. Without schemas, that is a null in any string or list column.

## Test

`ImportValuesTest.refusesANullThatCanBeAnUnchangedArray`.
