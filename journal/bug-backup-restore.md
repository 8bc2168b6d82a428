# OTHER-6: three faults of `backup restore`

## How it showed

Independent tests of operations and of recovery found them.

## Cause

| Symptom | Cause |
|---|---|
| A job that omits an added column was refused | The restore created the table with all columns, which makes them required |
| A restore that was killed early did not continue | It recognized its table only by a commit |
| A damaged `backup.json` was reported as verified | The file had no checksum, and nothing compared its row count |

## Fix

Format 3 lists the added columns, which the restore adds by an alteration, and has a checksum of `backup.json`. The row count is compared in
every format. The table id contains a hash of the backup id, so the table is recognized from its creation.

Accepting any empty table of the same definition was not chosen, since it can be somebody else's. A table id that depends only on the backup
would let a second restore accept the positions of the first.

## Test

`python/tests/test_backups.py`, with stored backups of formats 2 and 3.
