# WRONG-4: the rewrite for the owners changed a query's meaning

An independent test of SQL listed 5 rows for `due_date BETWEEN '2020-01-05 12:00' AND now()` and counted 6. A top-N query with
`address.city.upper() = 'CORK'` returned none of its 3 rows.

## Causes

- The rewrite split every `BETWEEN` into two comparisons. `BETWEEN` has one type and collation for three operands, and the comparisons each chose their own.
- In a chained call, the qualifier is an argument. The rewrite refused only a last qualifier that was a column, so it missed a column of the
  `WHERE` clause and let the owners cut to their first rows.

Both checks listed what is unsafe.

## Fix

The rewrite now lists what is safe, and the rest runs unchanged:

| Part | Admitted |
|---|---|
| Expressions | Listed types, in place of whole classes of the parser |
| Calls | Only without a qualifier |
| Functions | Those with concrete parameter types, and a list of those that take any type |
| Splitting `BETWEEN` | Bounds that are constants or parameters of one type, or both exact numbers |
| Names | None that starts with an underscore, as added columns do, and no alias such as `current_date` |

The last row came from reading the code and from a lead of the same test.

A `BETWEEN` with computed bounds, such as `now()`, still skips files and rows. DuckDB evaluates it again, so the owners send a group for each
value of its column and do not cut to their first rows.

## Tests

`SqlRewriteTest` runs seeded and written queries on the table and on a subquery that prevents the rewrite. The earlier random test gave each
literal its column's type, and wrote ranges as two comparisons, so it could not see this. With every `BETWEEN` split, 6 of 600 generated queries differ, and none of the first seed's first 120;
the default seed is one that shows it. With the fix, none of 1,200 differ.
