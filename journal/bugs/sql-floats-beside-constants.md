# WRONG-50 (OPEN): SQL misses rows of a FLOAT beside constants, and misorders named arguments

**Found by** a tester of 973c2638. The first four rows are regressions from 0.2.0, by the typed corrections. The causes are from reading. No fix was tried, and there is no test yet.

| Query, with a `FLOAT` score of 0.7 | Result | Cause | Fix left to try |
|---|---|---|---|
| `score >= CASE WHEN id = 1 THEN 0.7 ELSE 0.9 END` | No row | `TypedTree.refersToTableColumn` counts the condition's column, so `CommonTypes.isWideColumn` widens the `FLOAT` | Inspect only the results |
| `score IN (SELECT * FROM k)` of a constant CTE, or a constant through two CTEs | No row | `TypedTree.readsTable` counts a CTE as a table | Resolve CTE names. Not widening beside a decimal of up to 7 digits would cover both rows |
| `coalesce(score, quantity)` behind an alias, subquery, `max` or `UNION`, compared with 0.7 | No row | `widenedFloats` covers only a direct operand | Follow the value |
| `date_diff('day', enddate := b, startdate := a)` outside UTC | -2 for 2 | `CallCorrections.correctDateDifference` fills its template by position | Order by name, as `correctTruncation` does |
| `greatest(score, amount) > 4229693779.5` | Misses 4229693780 | `CommonTypes.narrowWidenedFloats` casts the whole selection | Narrow only a value that a `FLOAT` holds |
| `SELECT amount FROM t UNION ALL SELECT 0::FLOAT AS amount` | 4229693696 | `TypedTree.constantNames` has no scopes | Resolve names by scope |
