# OTHER-19: SQL refused valid queries

Found by independent testing of 0.2.0. The design and its cost are in [typed corrections](../sql-typed-corrections.md).

| Query | Cause | Fix |
|---|---|---|
| A sum beside a discounted sum, in `CASE` or `UNION` | DuckDB's common type drops fractional digits, which `ImplicitCasts` could only refuse | `CommonTypes` casts the coarser operand to the larger scale |
| `d::DATE` and `WITH ORDINALITY` on a zoned series | [WRONG-35](sql-series-alias.md) | The same |
| `least(1, 2, 3)` beside a `least` of intervals | The macro took its overloads from the plan, which lacks folded calls | The macro is gone: only calls on intervals are rewritten. `json_merge_patch` and `list_zip` had the same mistake, and take further overloads from the syntax tree |
| `weight + 'NaN'::DOUBLE` | DuckDB writes `NAN` into the plan's JSON | `BoundPlan` reads it |
| `EXCEPT SELECT '2026-03-01'` | The literal counted as a string column | It is cast to a type that holds it |

A sum beside a finer decimal is still refused inside two lists, `USING` and `UNPIVOT`.

## Tests

`StatementCorrectionsTest.castsWithoutChangingAValue` and `ImplicitCastsTest.keepsTheDigitsOfADecimalBesideASum`, which asserted the refusal before.
