# OTHER-6: four faults of `backup restore`

## How it showed

Independent tests of operations and of recovery found them.

## Cause

| Symptom | Cause |
|---|---|
| A job that omits an added column was refused | The restore created the table with all columns, which makes them required |
| A restore that was killed early did not continue | It recognized its table only by a commit |
| A damaged `backup.json` was reported as verified | The file had no checksum, and nothing compared its row count |
| Rows of 30 MiB gave `BACKPRESSURE` on a `1g` node, also in `backup create` | The eight threads of the command together needed more memory than the gateway has |

## Fix

Format 3 lists the added columns, which the restore adds by an alteration, and has a checksum of `backup.json`. The row count is compared in
every format. The table id contains a hash of the backup id, so the table is recognized from its creation.
After a retryable error, the unfinished parts run one at a time. Limiting that to `BACKPRESSURE` failed 2 of 3 restores, since an
owner without memory gives `TEMPORARILY_REFUSED`.

Accepting any empty table of the same definition was not chosen, since it can be somebody else's. A table id that depends only on the backup
would let a second restore accept the positions of the first.

## Test

`python/tests/test_backups.py`, with stored backups of formats 2 and 3, and `ConcurrentTasksTest`.
