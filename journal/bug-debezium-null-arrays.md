# An update of another column erased a large array

## How it showed

An independent test ran Debezium on PostgreSQL with the default replica identity. After an update of `status`, arrays of 3,000 doubles,
decimals or timestamps were null, and the import had exited with 0.

## Cause

Debezium has a placeholder for an unchanged TOAST value of few array types. For the others it sends null, which the import stored.

## Fix

The event cannot tell that null from a real one, so the import looks up the stored row. If the array is large enough for PostgreSQL to have moved
it out of its row, and the event has no before-image of it, the import stops and names `REPLICA IDENTITY FULL` and `--null-arrays`.

Keeping the stored array by default would lose a real null. Refusing every such null would stop most sources with a nullable array.
The size is an estimate from the stored text and PostgreSQL's default target of 2 kB. It misses a small array under a lowered `toast_tuple_target`.
A first version added up the row's current values, and an independent test got past it with multi-byte text and with a row that had shrunk.
Every column now counts as large as the array. `text[]` has a placeholder, but its schema equals that of `inet[]`, so it is refused too.

An update with such a null now costs a lookup. Without schemas, that is a null in any string or list column.

## Test

`ImportValuesTest.refusesANullThatCanBeALargeUnchangedArray`.
