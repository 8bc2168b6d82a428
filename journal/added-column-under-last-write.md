# An earlier writer and an added column under last write

**Problem.** A writer that was opened before `add_column` sets that column to null in each row that it updates. A review listed this among the silent losses,
whose rule is to refuse an input that does not determine the answer.

**What the input determines.** Under `last_write` an upsert is the whole new row, and the protocol lets any writer omit an added column, which is then null.
The same program gives the same null after a restart, with the new schema. So the age of the writer is not the cause, and no code guesses.
`test_omitted_added_column_does_not_depend_on_the_age_of_the_writer` checks both writers, under `last_write` and `partial_update`.

| Option | Gain | Cost |
|---|---|---|
| Refuse earlier writers with `SCHEMA_CHANGED` | None: the restarted program omits the column, and clears it too | Each `add_column` stops every running writer, Flink job and Debezium import |
| Also require added columns in every upsert | No unintended null | No order of deployment works: new programs fail before the alteration, and old ones after it |
| Refuse only a commit that clears a value | Stops few writers | Whether a commit is valid depends on other writers' rows, so a rolling deployment fails at random, and a replay cannot get past that commit |
| Keep the stored value | A backfill survives earlier writers | A row mixes two writes, so a derived value silently outlives its inputs. Programs that omit the column to clear it change their meaning |
| Keep the rule | Columns are added while writers run | A backfill that precedes the deployment is overwritten |

**Decision.** Keep the rule. None of the alternatives was built or measured. A table whose writers own different columns needs `partial_update`.
docs/using/schema-changes.md now gives the order: add the column, deploy the writers, then fill existing rows.
