# The stateless copy of an upsert stream ignored which columns form the key

An independent test of the connectors found two regressions of `UpsertCopy`.

| Symptom | Cause | Fix | Test in `FlinkUpsertStreamTest` |
|---|---|---|---|
| With `upsert-materialize=NONE`, a table keyed by another column kept stale rows | Only the number of key columns was compared | The sink's key is traced to the normalizer's. Otherwise the query needs the hint | `needsHintForCopyIntoTableOfAnotherKey` |
| One projection into two tables failed with a uid collision | Each sink's copy of the operator kept its uid | Copies get uids of their sink | `copiesOneProjectionIntoTwoTablesWithOperatorIds` |

Cost: the first job ran without a hint on d310476. CHANGELOG.md has the step.
