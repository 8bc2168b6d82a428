# LOSS-7: Python stored other values than it was given

## How it showed

Independent tests of the clients and of files found acknowledged commits with other data. A map from Polars became `{"key": "value"}`,
`DataFrame.to_dict()` overwrote other keys with its index labels, `delete_rows({"id": "12"})` deleted "1" and "2", and nanoseconds,
time zones and float16 fractions were dropped.

## Cause

The client corrected pyarrow for lists and object arrays only, and passed everything else on. pyarrow iterates any iterable, infers one
type, and coerces the other values to it.

## Fix

`columns.py` lists the accepted forms of a column and of a nested value, and refuses the rest with the column's name. `scalars.py` gives
pyarrow only values of one kind, and mixed numbers only as Python numbers.

The same search found more, which is now exact or refused: a row of `iterrows` or `itertuples` as the keys of a delete, a named tuple in another
order than the key, a set beside other columns, zero bytes in NumPy strings, `datetime64[10s]`, a `Timestamp` beyond the year 9999, and Polars objects.

Converting with the table's column type was not chosen: pyarrow then truncates to that type, and the server can no longer refuse the value.
The cost is a few more passes over a column of Python objects. Typed arrays are passed on as before.

## Test

`python/tests/test_input_forms.py`, with a seeded round trip of 14 input forms by 39 generated column types.

A later independent test showed that a `numpy.longdouble` beside an integer was stored as 0. It is now refused by name.
