# Overlapping Flink statements are refused, and their merge is deleted

## Problem

`StatementMergeOperator` kept each statement's row of a key under a hash of the statement's plan text. After an edit no rule could tell whose row a stored one was
([flink-restore-of-edited-statements.md](flink-restore-of-edited-statements.md)), and partly shared columns were never merged
([flink-key-moves-between-statements.md](flink-key-moves-between-statements.md)).

| Option | Result |
|---|---|
| Refuse only a restore with other statement ids | Not built. It keeps about 800 lines, the plan text as identity, and the partly shared columns |
| Refuse an updating statement that shares a value column with another | Chosen. Flink's own `ON CONFLICT DO DEDUPLICATE` or `ROW_NUMBER()` over a union keeps a moving key, as `FlinkChangeOrderTest` shows |

A compiled plan does not report its changelog mode. Counting each statement as updating would refuse plain inserts, so the plan is refused only if its operators
show updates, and otherwise the job fails at its first retraction.

Removing the merge shifts the positional ids of other statements' aggregates. So an SQL savepoint that has it is refused, even with `ignore-unclaimed-state`.

## Wrong guesses

- The last argument of `getChangelogMode` was taken for the query's mode. Flink ends with a probe of all row kinds, so two `VALUES` statements were refused. Only the first call has the query's mode.
- `UpsertSources` seemed to serve only plans of earlier releases, and was deleted. A new test then showed that Flink omits a temporary table's hints from a compiled
  plan, so today's connector also compiles an outer join without before-images that only this class detects. It stays. The same omission turned versioned deletes
  into retractions, which is now refused.

## Tests

`FlinkStatementSetTest`, `FlinkPlanCheckTest` and `FlinkStatementUpgradeTest`.
