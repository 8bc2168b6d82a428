# WRONG-23, K14: PyIceberg misreads null collections and nested UUIDs (open)

An independent test of the files read a null map of structs as empty, as the docs already said of lists. With a nested UUID, a scan without matching rows
raised `ArrowNotImplementedError`.

## Cause and attempt

We read PyIceberg 0.11.1 for a file layout or a property that avoids either.

- `ArrowProjectionVisitor` rebuilds every list or map of structs from its offsets alone, after Parquet is decoded. No encoding carries a null through that.
- `ArrowScan.to_table` builds an empty result from the table's schema, without reading a file.

Both repeat without Foldlake and without a file. `_to_requested_schema` turns an Arrow batch with one null `list`, `large_list` or `map` of structs into `[]`, and keeps
a null list of integers. `schema_to_pyarrow(schema).empty_table()` raises the error for a list of UUIDs.

Only another Iceberg type, such as JSON text, or refusing these tables to PyIceberg would avoid them. The catalog does not learn which columns a scan selects, so both break
reads that are right today, and the promised mapping of types. We made neither change, and tried no later PyIceberg.

## Test, expected to fail

`test_reads_null_collections` in `test_iceberg.py`.
