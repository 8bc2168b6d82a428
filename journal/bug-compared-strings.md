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
`quantity = nullif('1.5', '')`. `StringCasts` now widens each scalar type inside a nested one. Any operand of an equality that is a string expression and
contains such a literal or parameter gets the cast as a whole. A struct's numbers all get the scale of its finest one, so one with over 18 fractional digits can be refused.

## Regressions of that fix

A third independent test compared it with d310476, and found four.

| Regression | Cause | Fix |
|---|---|---|
| `nullif(coalesce(rate, '1.5'), 0)` returned 1.3 for `'1.25'` | The first argument, which is also the result, got the cast | The second gets it, and DuckDB converts the string only for the comparison |
| `created_at = left(?, 26)` and `id = (?->>'id')` were refused | The scale came from text that never reached the comparison | `ConstantStrings` evaluates constant subexpressions, and conditions do not count |
| 900 terms of `ts = TIMESTAMP '...'` took 11.7 s to plan, against 2.6 s | Each term bound the whole statement to learn that it is no string | A constant is bound alone, and equal comparisons share their probes: 1.3 s, against 1.1 s |
| A column without an alias was named after the cast | DuckDB names it after its expression | The names come from the statement without the cast. Cost: one more bind |

The casts that d310476 already added still show in names and in the type of `nullif('1.50', 0)`, for its programs. `SUMMARIZE`, and a reference to a
subquery's generated name, see every cast. A function that also takes a column, as in `left(?, width)`, gets the scale of its whole string, and so can be refused.

## Still open

Trying those showed that DuckDB also rounds a string column in an equality: `code = 2` matches `'1.5'`. No literal tells the scale there.
Replacing DuckDB's cast would change `'1.5'::INTEGER` too, since a cast function is not told whether it is implicit. What is left to try is to probe the types of
every equality, `USING` included, and to compare such operands in an exact type. That would plan each key lookup several times.

A further test saw each of these once. An integer compared with `split_part('1.5,2', ',', 1)` or a `VALUES` subquery is still rounded. Three comparisons that were right on d310476
are refused: the year 9999 with `trim` of a nanosecond string, a `CASE` of `'0x2'` and `'7.5'`, and `?->>code` beside unrelated nanoseconds. `nullif('04:30:00.0000004', TIME '05:00')` returns a time, not a string.

## Tests

In `SqlEngineTest`: `keepsDigitsOfStringsInEveryKindOfComparison`, `keepsDigitsOfStringsThatGroupBySpellsDifferently` and `keepsDigitsOfNestedStringsAndStringExpressions`.
For the regressions: `keepsTheStringThatNullifReturns`, `takesTheScaleOnlyFromStringsThatReachTheComparison` and `keepsTheNamesOfColumnsThatCompareStrings`. The planning time has no test.
`SqlValuesTest.keepsDigitsOfStringColumnThatIsComparedWithNumber` is expected to fail.
