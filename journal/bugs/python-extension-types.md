# Python stored a pandas period as its ordinal

## How it showed

An independent test of the connectors stored the month 2024-01 and read 648. A `datetime64[D]` of 2^32 + 5 days became 1970-01-06.

## Cause

Only the storage of an extension type was written. pyarrow truncates NumPy's days to 32 bits.

## Fix

Every extension type other than UUID and JSON is refused with the column's name, at any depth, also in Arrow tables and if it is not registered.
Days are cast with a range check. The new test also showed that pyarrow takes `NaT` in a masked array for a value. It is now null.

A program that wrote such a type must convert it. `polars.from_pandas` turns a period into an integer before the client sees it.

## Tests

In `test_input_forms.py`: `test_refuses_a_column_by_name`, `test_refuses_an_extension_type_in_an_arrow_table` and `test_converts_json_text_and_every_day_of_date32`.
