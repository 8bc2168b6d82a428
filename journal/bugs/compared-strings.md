# WRONG-24: some comparisons still rounded a string

An independent test of SQL matched the integer 2 with `'1.5' IN (SELECT ...)`, `'1.5' = ANY(zones)`, `'1.5' IN zones` and
`quantity::UINTEGER = '1.5'`, and 04:30 with `'04:30:00.0000004'`.

## Cause

`ComparedStrings` took only direct operands of comparison operators, had no pattern for a time of day, and took unsigned types for strings.

## Fix

It also takes subqueries, searches in lists and maps, and strings that reach a comparison through `coalesce`, `CASE`, `least`, `greatest` or a
list literal. Trying those showed that `rates['1.5']` and `'1_0.5'` were rounded too. A string whose type is not inferred is now probed with the
other strings left in place, since a null in place of a field name made the whole probe fail.

A cast to `TIME_NS` was the first attempt for times. DuckDB compares that with `TIME` only for equality, so it would have refused
`cutoff <= '23:59:59.999999999'`, which was right. An inequality instead rounds the string in the direction that keeps its result.

A second independent test found `SELECT q > '1.5' AS x ... GROUP BY q > '1.5'` still rounded. The two spellings got different parameters, so no probe
bound. They are now also probed with one parameter.

That test also found a bug of the fix itself: equal comparisons in two `SELECT`s shared a parameter although their columns had different types, and got no cast.
They now share one only within a `SELECT`.

It also found a string that stands for a whole list, as in `zones = '[1.5,7]'`, and one for which DuckDB infers no type, as in
`quantity = nullif('1.5', '')`. `StringCasts` now widens each scalar type inside a nested one. String expressions got the cast as a whole, until
the fix for string columns replaced that. A struct's numbers all get the scale of its finest one, so one with over 18 fractional digits can be refused.

## Regressions of that fix

A third independent test compared it with d310476, and found four. The first three fixes went with the casts of string expressions; their tests remain.

| Regression | Cause | Fix |
|---|---|---|
| `nullif(coalesce(rate, '1.5'), 0)` returned 1.3 for `'1.25'` | The first argument, which is also the result, got the cast | The second gets it, and DuckDB converts the string only for the comparison |
| `created_at = left(?, 26)` and `id = (?->>'id')` were refused | The scale came from text that never reached the comparison | `ConstantStrings` evaluates constant subexpressions, and conditions do not count |
| 900 terms of `ts = TIMESTAMP '...'` took 11.7 s to plan, against 2.6 s | Each term bound the whole statement to learn that it is no string | A constant is bound alone, and equal comparisons share their probes: 1.3 s, against 1.1 s |
| A column without an alias was named after the cast | DuckDB names it after its expression | The names come from the statement without the cast. Cost: one more bind |

The casts that d310476 already added still show in names and in the type of `nullif('1.50', 0)`, for its programs. `SUMMARIZE`, and a reference to a
subquery's generated name, see every cast.

## String columns and expressions

DuckDB also rounded a string column in an equality: `code = 2` matched `'1.5'`. A further independent test found `split_part('1.5,2', ',', 1)` and a `VALUES` subquery rounded, and
four more regressions against d310476. The year 9999 with `trim` of a nanosecond string, a `CASE` of `'0x2'` and `'7.5'`, and `?->>code` beside unrelated nanoseconds were refused.
`nullif('04:30:00.0000004', TIME '05:00')` returned a time. The common cause was a wider type that was guessed from the statement's literals.

`ImplicitCasts` now reads the casts from `json_serialize_plan`. A string that its cast rounds equals no value of that type, so `StringEqualities` adds
that condition to the equality, for each row. No type changes. The rewrite is used only if it parses back to the same tree and has the same result schema.

| Failed attempt | Why | Instead |
|---|---|---|
| Replacing DuckDB's cast | A cast function is not told whether it is implicit, so `'1.5'::INTEGER` would change | The added condition |
| Counting digits with regular expressions | 1,000 equalities exceeded a query's 88 MiB | The function of `FractionalDigits` |
| `nullif` as a `CASE` | A chain of 8 exhausted the heap | Only its second operand changes |
| One cast for each operand | `CASE code WHEN 0 ... WHEN 2.5` has two, and stayed rounded | One for each pair of operands |
| The same condition in an `ASOF` join | 400,000 rows did not finish in 60 s | Only equalities there |

Cost: each query with an equality, a key lookup included, is bound once more. On three cores of a loaded machine, a lookup by `id = N` took a median of 17 ms, against
14 ms by `BETWEEN N AND N`, which skips that step. A query with such a cast is bound three more times.

## Regressions of the added condition

An independent test of that fix found these.

| Regression | Cause | Fix |
|---|---|---|
| Ten nested `if(... = 2, '2', '3')` exhausted the heap | Each level copied its operand three times | A lambda binds an operand that has a rewritten equality. In `WHERE` and `ON`, only that operand of `=` changes, which keeps hash joins |
| Two nested simple `CASE`s of 40 branches were refused | The parser also repeats the operand for each `WHEN` | A lambda binds it for the whole `CASE`, unless a branch has a subquery, window, aggregate or macro |
| `if(random() < 0.5, '1.5', '1') = 2` matched | The copies had different values | The same lambda |
| `LIKE ... ESCAPE` or `RESPECT NULLS` disabled the rewrite | The printed query parsed to a tree that differs in a flag without effect | The comparison of trees ignores both flags |
| `code IN (2, '7')` was rounded in a long statement | The shortened list had only the string, so no cast | It keeps an integer and a string |
| A parameter over 16 KiB that is cast to a list disabled the rewrite | Its placeholder `''` did not bind | A second probe uses null |
| A join on `NOT (code <> id)` or `(code = id) = true` was quadratic | The added condition hid the equality | The original filter stays as a further conjunct |

A new seeded test also found a subquery with an equality rounded when `GROUP BY` repeated it. Its two copies now share their predicates.

## What that left open

A join with `USING` or `NATURAL` has no expression to extend, and its cast has no location in the plan. The attempt, on plain DuckDB, gave both sides a further
join column that tells whether the string is rounded. The rows matched correctly, but that column showed in `#2`, in `COLUMNS('.*')` and, when added by a subquery, in a reference to the whole row.
That would change joins that are right today, so it was not kept.

`COLUMNS(...) = 2` is one expression with a cast for each column. A statement is not rewritten if it has over 20,000 tokens, since its syntax trees would exceed
the query's memory, or if its plan exceeds the JSON parser's depth of 1,000.

A search in a list, as in `trim(code) IN zones`, is a function call and not an equality; no fix was attempted. For a statement with a bit string literal,
`json_serialize_plan` returns an empty text, so its casts are unknown. Ignoring the flags above did not help there.
An independent test found that the rewrite is dropped if the `ORDER BY` of a set operation repeats an equality; no fix was attempted.

## The refusal that replaced it

0.2.0 refuses an implicit cast of a string column or expression, as PostgreSQL does. `StringEqualities`, `RoundingPredicates` and `FractionalDigits` are gone, and no added cast shows in a column's name.
`PlanGuard` reads the bound plan of every statement, where all forms are the same cast, and refuses a plan that it cannot read. It also refuses a compared constant that `ComparedStrings` left rounded.

| Difficulty | Rejected | Chosen |
|---|---|---|
| A plan does not mark explicit casts | Their locations: an alias overwrites them, and `USING` has none | If the plan has a string cast, a second one with each explicit cast routed through `VARIANT` |
| Long and deep plans | A limit on tokens | A streaming reader, shortened lists of constants, and a second attempt with three times the memory. The binder folds `repeat('x', 10000000)`, whose JSON alone exceeded 64 MiB |
| `BIT` and `BIGNUM` constants have no JSON | | Typed nulls in the probe. Constants that the binder computes are refused |
| `SUMMARIZE` casts counts to strings and back | | Those casts have no location, and are exempt |

## Tests

`ImplicitCastsTest`, and the `keepsDigits` tests of `SqlEngineTest`.
