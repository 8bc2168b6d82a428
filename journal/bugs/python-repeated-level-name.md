# Python refused a `MultiIndex` with a repeated name

## How it showed

An independent test of [the previous fix](python-named-keys.md) passed `pd.MultiIndex.from_product([frame["origin"], frame["origin"]])` to `get_rows`
of a table with the key (origin, destination), and was refused. One NumPy record without the key's name raised a plain `ValueError`. d310476 accepted both.

## Cause

The second `origin` counted as a key column's name at another position. The names of a single record were applied to each of its values.

## Fix

A repeated name identifies no column, so its levels match by position. Only an array passes its names to its elements, so such a record is a sequence of keys again,
as a named tuple and a Series are. No attempt failed, and there is no cost.

## Test

`test_matches_index_levels_with_a_repeated_name_by_position` and `test_takes_a_record_without_the_key_column_as_a_sequence_of_keys` in `python/tests/test_input_forms.py`.
