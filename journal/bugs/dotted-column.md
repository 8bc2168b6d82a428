# OTHER-11: a column named like another's field gave untyped errors

An independent test of the files created a struct `route` with the field `stops`, and a column `route.stops`. The Iceberg catalog answered with status 500, and the
Parquet export with a stack trace.

## Cause

Iceberg's schema and the Parquet writer both address fields by their dotted paths.

## Fix

Both give `INVALID_ARGUMENT` with the path. After a rename of the column, PyIceberg itself still refuses the files that were written under the former name. Iceberg's Java library, which Spark and Trino use, would refuse the schema too.

## Tests

`test_refuses_column_that_is_named_like_a_field` in `test_iceberg.py`, and `ParquetExportTest`.
