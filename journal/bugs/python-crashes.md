# STOP-14: five ways in which a Python program stopped

## How it showed

Independent tests of files, of the clients and of recovery found them in plain use.

## Cause

| Symptom | Cause |
|---|---|
| A follower, an empty lookup or an empty commit failed with a nested UUID | `Schema.empty_table` of pyarrow 23 has no builder for an extension type |
| A reader of an idle table gave up at once in a second outage | Only an error without a code restarted its retry timeout. Java had the same condition |
| `upsert_rows` raised `SEQUENCE_GAP` | Its pooled writer had outlived `writer_retention` |
| SIGSEGV in `close` | It closed a Flight client that another thread was using |
| No exit after a DuckDB `LIMIT` | pyarrow reads ahead in a Python iterator while the interpreter finalizes |

## Fix

In the same order:

- Empty tables are built from null arrays.
- `TEMPORARILY_REFUSED` also restarts the timeout of a changelog stream that stayed open between two snapshots, in both clients.
- A pooled writer takes a new id after `SEQUENCE_GAP`, which had no effect, and repeats the converted rows.
- Connections count their calls, and the last one closes them.
- An exit handler fails the exported iterators and leaves their readers 0.2 s to release them. pyarrow offers no way to wait for its readers.

## Test

`test_follows_a_table_with_a_nested_uuid`, `test_counts_the_retry_timeout_of_an_idle_stream_from_each_outage` and its counterpart in `StreamRetryTest`,
`test_commits_after_the_table_has_forgotten_the_pooled_writer`, and the last two of `test_processes.py`.
