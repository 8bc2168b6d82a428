# WRONG-6: commits were published after a failure or a takeover, and repetitions were misjudged

**Found by** independent tests of the clients and of the table.

| Symptom | Cause | Fix |
|---|---|---|
| A stream's third commit was published after its first had failed | A commit checked only its predecessor's hash, so a duplicate reconnected the chain | A failure propagates along the stream. The committer links commits by stage id, and the gateway sends no successor of a failure that it knows |
| A former instance's `commit` without an epoch followed a takeover | Only the takeover's own sequence stopped it | Such a call is refused while the takeover is in the writer's history, unless it declares `ordered` |
| An added delete of key 0 was a duplicate after a column change | It added nothing to any column's checksum | Field 0 covers those deletes |
| Equal deletes with another column were `SEQUENCE_REUSED` under `partial_update` | Both hashes covered the column list | The checksums omit it for plain deletes, and are also compared within one schema |
| A repetition with its former columns was refused once one of their names was used again | The gateway bound the name to the new column | The committer also compares the checksums with that column's hash moved to the former one. If the first rows do not fit the current columns, the gateway decodes them again in the original's |

Requiring an epoch for every commit after a takeover was rejected: `openWriter(id)`, the Flink sink's last commit and the writers of a restored
table have none. Python first used `commit_stream` to be exempt. That was undone before it ran, because a stream that is aborted after its
reply ends with a refusal's code. The stored content hash is unchanged, so a retry across the upgrade still matches.

**Cost.** A program that calls `resume_writer` and then `commit` must send `writer_epoch` or `ordered`. Under `partial_update`, a reused sequence
is told from a repetition by 31 bits a column.

**Tests.** `CommitOriginScenarioTest`, `test_commit_rules.py`.
