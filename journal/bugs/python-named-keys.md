# Python deleted another row for keys whose names were in another order

## How it showed

An independent test of the clients passed `frame.set_index(["destination", "origin"]).index` to `delete_rows` of a table with the key
(origin, destination). It deleted LHR to DUB instead of DUB to LHR, and `get_rows` returned that row. So did a NumPy record array.

## Cause

`tolist` makes plain tuples of both, so their values were assigned by position.

## Fix

The names of a `MultiIndex` or record array now count as those of a named tuple do. The same search found two more cases, which are refused:

- A key column's name at another position beside an unknown name, such as (destination, source), was assigned by position.
- One NumPy record was taken for a sequence of keys, so each of its values deleted a row.

Refusing every unknown name was not chosen: `delete_rows(frame["parent_id"])` is correct use, and so is its equivalent with two columns.
The cost is one comparison of names for each key.

## Test

`test_never_assigns_a_named_key_value_to_another_key_column` and `test_refuses_one_key_or_row_as_a_sequence_of_keys` in `python/tests/test_input_forms.py`.
