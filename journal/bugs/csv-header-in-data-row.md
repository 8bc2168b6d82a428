# A CSV import took a data row for the header

## How it showed

An independent test of imports had the header `email,channels`, the key `email`, and `sms;email;post` as a value in the third row.
The import exited with 0 after 0 of 3 rows, and created a table with columns named after that row.

## Cause

`CsvSource` finds the first row that names the key under each delimiter. It chose the delimiter with the most columns, even if its row came later.

## Fix

The earliest line decides, as the documentation says, and the column count only within one line. Lines are compared, not row counts,
because a row such as `,` is blank under one delimiter only.

The cost: a title such as `Sorted by date, id` above a header with semicolons is now the header for the key `id`, as it already was in a file
with commas. The import is then refused, unless the rows below also have that many commas. [A later fix](csv-title-as-header.md) replaced this rule.

## Test

`takesTheFirstHeaderUnderAnyDelimiter` in `TextParsingTest`.
