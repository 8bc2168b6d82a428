# A comparison of `date_trunc` with a constant selected wrong rows

## How it showed

An independent test of SQL found that `date_trunc('hour', due) = TIMESTAMP '2026-01-02'` matched no row of a date column with that date.
In New York's time zone, a timestamp of 01:30 at the end of daylight saving time matched the hour 00:00.

## Cause

DuckDB's `DateTruncSimplificationRule` replaces the comparison with a range of the column, from the truncated constant to
`date_trunc(part, constant + INTERVAL 1 part)`, both cast to the column's type. DuckDB 2.0.0 was compared with and without its optimizer, for 15 parts:

| Column | Wrong for |
|---|---|
| `DATE` | Every part below a day, and `epoch`: the cast drops the bounds' time |
| `TIMESTAMPTZ` where the zone's offset changes | `hour` in Berlin; `hour`, `day` and `month` in Havana; `day` in Nuuk |
| `TIMESTAMPTZ` in UTC, `TIMESTAMP` of each unit | None |

The same comparison found no difference for casts, interval arithmetic, `time_bucket`, `last_day`, `year`, `epoch` and similar functions.

## Fix

`DateTruncMacros` hides the function behind a macro of the query's session, so the statement's text and column names stay the same.
In UTC the macro casts the operand to the result's type, which stops the rule only for dates. A statement whose parts are all the
literals `day`, `week`, `month`, `quarter` or `year` needs no macro there. In any other zone the macro passes the result through a list, which the rule does not match.
A call that is spelled with DuckDB's catalog, as `system.main.date_trunc`, bypasses the macro.

## Failed attempts

- DuckDB 2.0.1 gives the same wrong rows for dates, Berlin and Nuuk.
- The rule has no setting. Disabling `expression_rewriter` gives the right rows, but that optimizer also folds the constants that `FilterTranslator` needs.
- `greatest(operand, operand)` does not stop the rule.

Two cases remain, with expected-failure tests. Removing `system.main.` from a call would change the column names that are derived from its text, also in subqueries.
Omitting the macros for `date_trunc(*COLUMNS(...))` would replace a refusal with wrong rows. Neither was implemented.
Since 0.2.0, `DefectGuard` refuses the first, and DuckDB 2.0.1 unpacks columns into a macro.

## Cost

Where the rule is stopped, that comparison skips no files or rows. Other filters still do. Beside a macro, `date_trunc(*COLUMNS(...))`,
which unpacks columns into the arguments, is refused; `date_trunc('hour', COLUMNS(...))` works.

## Test

`DateTruncMacrosTest` compares results with DuckDB without its optimizer, also for about 50 forms of query.
`readsOnlyMatchingRows` in `SqlPushdownTest` shows that the correct ranges still reach the owners.
