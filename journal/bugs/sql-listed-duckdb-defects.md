# K14 to K18: the wrong SQL results that 0.2.0 listed as known issues

Found by DuckDB's later tests and by independent testing of 0.2.0, which added the default of `lag` for times. The design and its cost are in [typed corrections](../sql-typed-corrections.md).
The tests are in `StatementCorrectionsTest`, and for the refusals in `DefectGuardTest` and `ImplicitCastsTest`.

| Id | Case | Now |
|---|---|---|
| K14 | The default of `lag`; a string in `greatest` or `coalesce`; a constant call inside another; `least` of intervals or their lists; a `FLOAT` beside an integer | Right. The type probe sees folded calls |
| K14 | A recursive term | Fails at the first value that its cast would change |
| K14 | Any other implicit cast | Refused unless the allow-list in `ImplicitCasts` has it |
| K15 | The highest `approx_quantile` of negative values | Limited to the maximum. The t-digest starts its maximum at the smallest positive double. `SUMMARIZE` was right for one to three negative rows, and its quartiles do not reach that branch |
| K15 | `median` of decimals; `fill` of up to 32 bits | Right |
| K15 | A NaN bin; `entropy` of intervals; windows with `sum` of `BIGNUM` or `list` of arrays | Refused |
| K16 | Two spellings of a column in `GROUPING SETS` | A table name, letter case or position is merged in the syntax tree. Equal groups that remain in the plan are refused, which replaces the check of the syntax |
| K16 | `list_distinct` with a collation | Refused |
| K17 | Text with an exponent as a decimal; `TRY_CAST` in a comparison, or to `TIMESTAMP_S` or `TIME`; `year` and `::DATE` of nanoseconds; `date_diff` from a day without midnight; a list of zoned formats | Right |
| K18 | `UNION` values in `IN`; `UHUGEINT` and `BIGNUM` arithmetic; lists of untyped nulls; `ORDER BY #n` after `unnest` | Refused |
| K18 | A number as a JSON key in a subscript | Right. A key with a quote gave an error, not a wrong value |

## Still open

| Case | What we tried | Expected failure |
|---|---|---|
| A correlated subquery, join or set operation exchanges 0.0 and -0.0, or 1 month and 30 days | Nothing was built. DuckDB deduplicates these keys inside its operators. Refusing doubles and intervals as correlated columns would refuse an ordinary lateral series with a computed step | `keepsSignedZerosAndEqualIntervalsApart` |
| `fill` of `BIGINT` near its limits | Widening to `HUGEINT` changed ordinary extrapolations by 1 | `extrapolatesNearTheLimitsOfBigint` |
| A statement that is too long or deep to print keeps the cases of K15 and K17 that its plan does not show | Long `IN` lists no longer count. Replacing spans of the text fails, since locations do not cover whole expressions | `castsAnExponentInAStatementOfOver20000Tokens` |

We could not reproduce `ANY` on structs in another field order in eleven expressions, nor an exchange of collated strings in a correlated subquery. Of a repeated JSON key, DuckDB returns the first value and PostgreSQL the last; that is unchanged.
