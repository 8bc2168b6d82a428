# WRONG-10: an import changed nested values

## How it showed

A code review and an independent test of files found that an unchanged TOAST list was split at its commas, that `--decimal-mark comma`
was ignored in a struct, and that a nested base64 decimal was read as digits.

## Cause

The stored list was printed by Java's `toString` and parsed as JSON. Elements were parsed with a fixed decimal dot. Debezium's decoder knew only the column's outer type.

## Fix

Stored values are printed as JSON. The decoder of a column has one for each part. A nested string follows `--decimal-mark`, and without it a
comma that can be a decimal mark is refused. The same holds for a string of a change event. A JSON number always has a dot.

Applying the column's rule unchanged was the first plan. Under `comma` it would read an exported `"1.250"` as 1250, so that text is refused.

A map key of over 50,000 characters could be exported but not imported; the JSON parsers now take it.

## Test

`python/tests/test_nested_import.py`.
