# ACCESS-5: the statement guard's cache admitted catalog views

An independent test of SQL ran `FROM 'shipments'` and then `FROM 'pg_settings'`, which returned DuckDB's settings.

## Cause

The guard caches admitted statements without their constants, and took a quoted table name for a constant.

## Fix

Only integers are removed from the key, since an integer never names anything. Deciding from the neighbouring tokens whether a string is a
name is what had failed. A lookup with a new string literal now pays for one check, which was 26% of a lookup's CPU time in the SQL process
when the cache was added. Parameters and integer keys still hit the cache.

## Test

`SqlEngineTest.refusesCatalogViewAfterStatementOfTheSameShape`.
