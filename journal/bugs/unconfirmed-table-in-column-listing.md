# An unconfirmed table fails `information_schema.columns` (partly open)

An independent test of SQL reverted the coordinators and damaged one table's last manifest. The listing of all columns then got `TEMPORARILY_REFUSED`
until the loss was accepted.

## Cause

The listing opens every table, and that table's current schema is unknown, since the lost commit can be an alteration. Omitting the table or listing
an older schema would be a wrong answer, so a query that needs its rows has to fail.

## Fix

The error now names the table and the condition that excludes it. It had only the table's id.

## Still open

Only a comparison of `table_name` with constants reaches the listing. A query that excludes the table in another way, such as `upper(table_name) LIKE '%RS'` or a join, fails although
its answer is known. A placeholder row that fails when it is read was rejected without a trial: `count(*)` reads no column, and would be wrong.

## Tests

`InformationSchemaTest`, in which `skipsTheTableThatAnExpressionExcludes` is expected to fail.
