# An allow-list of DuckDB's optimizer rules and join algorithms

## Problem

Three ordinary queries returned wrong rows: `row_number() = 1` with nulls (WRONG-26, `top_n_window_elimination`), a `LEFT JOIN` with `IS NULL`
(WRONG-27, `outer_join_simplification`) and a `SEMI JOIN` on two inequalities (WRONG-28, the IEJoin). Our tests took their expected values from DuckDB.

## Options

| Option | Result |
|---|---|
| DuckDB 2.0.1 alone | Fixes only WRONG-27 |
| Disabling the known rules | DuckDB's main branch has over ten further rules, which an upgrade would enable unseen |
| No optimizer | Not tried: filters, projections and key lookups depend on it |
| No range joins | A join of 1,000,000 rows with 2,000 ranges takes about 2.5 s as a nested loop, against 0.25 s |
| **15 of 47 rules, and range joins only for allowed shapes** | Chosen: `OptimizerSettings` |

To choose, we ran about 10,000 queries of the tests that DuckDB added or changed after 2.0.1, on plain 2.0.1. A first list of 17 rules without range joins corrected 68 of them.
It also showed wrong rows from `deliminator`, `filter_pullup` and `common_subexpressions`, which we then removed. The IEJoin's later fixes all concern conditions after its two sorted inequalities, or `prefer_range_joins`.

## Cost

Medians and ranges in ms, alternating, on one node with `--memory 4g` and four cores of a busy machine. 1,000,000 orders have skewed keys of 100,000 customers. Three runs each; 25 of the lookup and 7 of the aggregate.

| Query | 0.1.0 | Allow-list |
|---|---|---|
| Key lookup, not warmed up | 55 (40 to 78) | 55 (44 to 75) |
| Aggregate on the owners | 68 (53 to 94) | 73 (63 to 88) |
| Join and aggregate | 117 (105 to 155) | 111 (101 to 119) |
| Selective join | 63 (61 to 69) | 64 (62 to 68) |
| `row_number() = 1` | 105 (90 to 107) | 126 (125 to 131) |
| `LEFT JOIN` with `IS NULL` | 57 (56 to 63) | 52 (52 to 56) |
| `EXISTS` | 56 (50 to 62) | 63 (61 to 68) |
| Correlated average | 127 (111 to 149) | 154 (150 to 172) |
| `ROLLUP` | 98 (89 to 118) | 114 (100 to 119) |
| `LEFT JOIN` on `BETWEEN` | 253 (243 to 319) | 284 (232 to 327) |
| The same with a third condition | 254 (250 to 283) | 2,487 (2,083 to 2,548) |
| Lateral `unnest`, without `unnest_rewriter` | 69 (66 to 76) | 866 (845 to 900) |

The last row put `unnest_rewriter` on the list, and `unnest` into the generator. No wrong result in DuckDB's tests of `unnest` came from that rule. The query was not timed again.

## The upgrade

2.0.1 added a parameter to `duckdb_v2_parse_sql`, the only changed signature. Compare the headers at each upgrade, since nothing checks a downcall.
With one thread and 64 or 128 MiB, `count(DISTINCT)` of 3,000,000 values ran out of memory, unlike in 2.0.0. An `operator_memory_limit` of three quarters fixed it at all nine sizes tried.

## Test

`SqlDifferentialTest` sends generated queries through a three-node cluster and to PostgreSQL. Its first generator found WRONG-27 and WRONG-28 in 600 seeds on 0.1.0's engine, but not WRONG-26:
the bug shows only if the window's sort key is not selected, which took two more attempts to see. A quarter of the queries are now a plain deduplication or search for unmatched rows.
On that engine, seeds 35 and 44 show WRONG-26, seed 584 WRONG-27, and seed 214 WRONG-28; seed 63 shows a wrong outer join on three inequalities.
With the allow-list, 4,800 queries of three earlier versions of the generator had no difference.

## What remains

Most differences in DuckDB's later tests remain without any rule. Many are changes of behavior, but some are bugs. `DefectGuard` refuses those that a syntax tree or plan identifies.
`count(t.*)` looked like one, but differs only for a row of nulls, which no table has. Lateral `ASOF` joins gave no wrong row in 2.0.1. These were confirmed, and the next section resolves them:

| Query | Result |
|---|---|
| `SELECT DISTINCT unnest({'a': 1, 'b': 2}), unnest([1, 2, 3])` | One row of three |
| A correlated `(SELECT unnest([coalesce(sum(x), 0)]) ...)` over no rows | Null |
| `USING SAMPLE 10 ROWS (reservoir, 1)` | Only early rows |
| `WITH c AS (...) (WITH c AS (...) FROM c)` | The outer `c` |
| `false IN (1 IN (SELECT 2))`, `regexp_matches(s, '(?:)abc')` for `'xabc'` | False |
| `json_merge_patch('5', '{"a": null}')` | Keeps the null |

About 100 further test files differ, mostly in edge cases of single functions, collations and signed zeros. They were not tried through Foldlake.

## The seven confirmed bugs, afterwards

DuckDB's source at v2.0.1 showed that four were wider than the table above says.

| Bug | Its real extent | Decision |
|---|---|---|
| `DISTINCT` | Any `unnest` of a struct: the columns are counted before its expansion | Refused from the plan, which has the types: `UnnestDefects` |
| Correlated `unnest` | Only scalar subqueries; `IN`, `EXISTS`, lateral joins and `count` are right | Refused from the plan. A first check matched plain DuckDB's plan, which differs from that under our disabled rules even before optimization |
| Reservoir sample | Also without a seed: `USING SAMPLE 10` took all rows from the first 41,000 of 1,000,000. 10% of 105,000 rows were 15,000 | Rewritten to a sort by a random key, since the query is ordinary: `ReservoirSamples`. `LIMIT 10%` rounds down where a sample rounds to nearest, so percentages use `QUALIFY` |
| `WITH` | The parser drops the inner clause whatever its names | Refused from the tokens: `ParserDefects` |
| `IN` | Also `EXISTS` and `ANY` as the only item | The same |
| Empty group | `regexp_matches` and `~` | A macro, which unlike a refusal covers computed patterns: `CorrectionMacros` |
| `json_merge_patch` | Also an intermediate result of three arguments | A macro. A SQL null target now counts as absent too |

## Long IN lists

`duckdb_v2_expression_get_child` enumerates all children at each call, and the C API has no other way to read them. 0.1.0 has the same cost.
Splitting the list into an `OR` of short ones was not built: `InClauseRewriter` makes a hash join only of the first operand.
`FilterTranslator` now leaves a list of over 10,000 values to DuckDB, unless the table has more than a sixteenth of their square in rows. That factor is an estimate, and such tables still pay the quadratic time.

Medians and ranges in ms of three alternating runs (five of the last row), on the tables above and three cores of a saturated machine:

| Query | 0.1.0 | Now |
|---|---|---|
| `IN`, 3,000 values | 694 (450 to 725) | 595 (436 to 689) |
| `IN`, 30,000 values | 6,007 (5,438 to 7,018) | 1,097 (1,047 to 1,234) |
| `IN`, 60,000 values | 19,790 (18,716 to 20,129) | 1,628 (1,604 to 1,768) |
| Lateral `unnest` | 181 (131 to 214) | 224 (158 to 246) |
| `USING SAMPLE 100` | 117 (100 to 165) | 141 (101 to 270) |
| A seeded reservoir sample of 10% | 85 (67 to 101) | 276 (253 to 300) |
| `regexp_matches` | 74 (67 to 110) | 71 (57 to 81) |

## More of the later tests, tried through Foldlake

`DefectGuard` refuses the two quantiles, and the next section resolves the others. `m` has a struct `s` of two fields and a string `x`.

| Query | Result | Expected |
|---|---|---|
| `SELECT unnest(s), x FROM m UNION ALL ... ORDER BY m.x` | Sorted by the second field | By `x` |
| `quantile(x, 0.25 ORDER BY x DESC)` of 0 to 9 | 2 | 7 |
| `quantile_cont(x, 0.25 ORDER BY -x DESC)` of 0 to 9 | 6.75 | 2.25 |
| `ends_with('ABC' COLLATE NOCASE, 'c')` | False | True |
| `5 * ~ 2 & 12` | 60 | 0 |
| `TIMESTAMPTZ '2024-03-01' + (INTERVAL 1 MONTH - INTERVAL 1 SECOND)` | March 29 | March 31 |
| `list_select(l, [2])[1].a` for lists of one struct | The first row's field | Null |
| `length(strip_accents('é' \|\| chr(0) \|\| 'z'))` | 1 | 3 |

## Their extent and resolution

| Bug | Its real extent | Decision |
|---|---|---|
| Interval | Any negative part, so also `t - INTERVAL '1 day 2 hours'` at an offset change; `date_add`, `ago` and descending series | The six overloads are replaced through the C API: `ZonedIntervalOperators`. A macro `+` with typed overloads was dropped, since it also captured `DATE` and `NULL` operands and missed string literals. Series do not use the operators, so `ZonedSeriesGuard` refuses the step while they run |
| `ORDER BY` | Also `DISTINCT ON`, and after a set operation any source expression | Refused from the syntax tree, if the plan has an expanded struct |
| `~` | The preceding arithmetic operator gets the lowest precedence: `1 + 5 * ~2` is -18 | Refused from the tokens |
| Null struct | Also `list_where` and `list_zip` | Macros pass each element through `CASE`, only for lists of structs. Slices, `list_concat` and `first` kept the stale fields |
| NUL | Also `nfc_normalize`, and the collations `NOACCENT` and `NFC` | Macros escape the NUL, and evaluate the argument once. Splitting at the NUL lost an inherited collation. The collations hold their own copy of the function. Refusing them would stop every accent-insensitive search, so `NulGuard` refuses only the sources of a NUL beside them |
| `ends_with` | Also `prefix` | Refused from the argument types in the plan |

We assumed that the unoptimized plan has every call. The binder folds constant arguments, so it lacks the inner call of `length(strip_accents('...'))`.

## Range joins beside a correlated subquery

We blamed our own nested-loop setting for their time, but `allowsRangeJoin` accepts the plan of such an `EXISTS`. DuckDB puts the join into a materialized CTE for the subquery,
and there chooses its piecewise merge join, which sorts by one inequality, in place of the IEJoin. That remains.

## All later tests, tried through Foldlake

Maven Central had no release after 2.0.1. We ran the queries that DuckDB's 2.0 and main branches had added by the end of 2026 through `SqlEngine`, with each test's tables as CTEs: about 12,900, from about 1,000 files.
About 5,700 gave the expected rows. Most others use syntax, functions or settings that 2.0.1 or Foldlake lacks, and about 770 in 170 files differed. Many of those come from the method, such as a `VARIANT` that became text, or from intended changes, such as `count_if` of no rows.

| Kind | Decision |
|---|---|
| `least` and `greatest` of intervals compare months, days and microseconds apart, so 1 day exceeds 36 hours | A macro over `list_min` and `list_max`, since the query is ordinary |
| Fourteen constructs that a syntax tree or plan identifies | Refused: `DefectGuard`, `GroupingDefects`, `UnnestDefects` |
| Results that are wrong only for some values of an ordinary call, such as a cast of text or `approx_quantile` | Listed in the known issues. A refusal would stop the right calls too, and a macro cannot replace a cast, or an aggregate with `FILTER` or `OVER` |

An independent test found one that no upstream test showed as a bug: two decimal types that need over 38 digits together get the smaller scale, and every sum has 38. `ImplicitCasts` refuses such a cast unless it is explicit or of an exact constant.
Plain DuckDB ignored its memory limit on one of the tests and took 75 GB, so run them under an operating system limit.
