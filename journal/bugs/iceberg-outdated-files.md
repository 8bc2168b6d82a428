# WRONG-23, K32: engines misread files from before a schema change

An independent test of the files widened an `int32`, after which PyIceberg's `value < 3000000000` returned a null row. After a float was widened,
`value > 0.1` missed a row. The project's own tests had seen Trino fail on such a filter (K32). A later test of the clients found that `note != 'x'`
returned every row from before `note` was added.

## Cause

PyIceberg 0.11 binds a filter to the types in each file, and evaluates it in Python, with `None`, where a file lacks the column.

## Fix

The catalog hands out no snapshot with such a file. The first load starts a full compaction and waits up to 20 s for it. A full compaction now also rewrites
files from before an addition. Only PyIceberg, which names itself in `User-Agent`, waits for that.

Converting files as they are served would have needed their sizes for the manifest, and so a conversion of the whole table on every gateway.
Compacting at each alteration would cost tables that no engine reads.

It costs one rewrite of the table after such a change, during which loads of a large table get status 503. Spark read widened files correctly, but it
shares its library with Trino and waits too. We did not run Trino.

A `read` token can start that compaction, although `run_maintenance` needs `admin`. That breaks no promise: `read` includes the catalog, and the token
changes no row and cannot repeat the work. Only an alteration, which needs `admin`, makes files outdated again.

## Tests

`test_filters_widened_column_in_its_new_type` and `test_filters_added_column_as_null` in `test_iceberg.py`. The test of altered tables no longer compacts before its filter on a float.
