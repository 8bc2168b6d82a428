# Python could not write a Polars list of categories

## How it showed

An independent test of the clients wrote a `List(Categorical)` column, and got pyarrow's `ArrowNotImplementedError`. Nothing was stored.

## Cause

Polars exports categories as a dictionary of string views, which pyarrow cannot decode. The client replaced the views only in a dictionary at the top level.

## Fix

A nested column is cast twice: the first cast replaces the views, and the second decodes the dictionaries. The cost is one copy of each dictionary.

## Test

`test_stores_polars_categories_inside_nested_columns` in `python/tests/test_input_forms.py`, with `Categorical` and `Enum` in lists, arrays and structs.
