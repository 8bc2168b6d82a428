# LOSS-14: a refused CREATE OR REPLACE TABLE drops the table

## Symptom

An independent test of the connectors found it. The statement failed with `needs a PRIMARY KEY`, and the table was gone.

## Cause

Flink drops the table, creates the new one, and only then plans the query. Its atomic variant is off by default.

## Fix

The catalog refuses the drop of a replacement. Flink passes the same arguments as for `DROP TABLE`, so the catalog recognises the
statement by the call stack.

Deferring the drop until the new definition is valid was rejected. The planner can still refuse the query afterwards, the query can read
the table that it replaces, and a catalog hears of neither.

## Cost

A replacement that worked now needs `DROP TABLE` first.

## Test

`FlinkSinkTest.keepsTableWhoseReplacementIsRefused`, which also fails if Flink changes that call.
