# STOP-33: writers stalled a TTL pass, and a worker started 0.8 passes a second

## Symptom

In independent testing of 0.2.0, 40 writers with 20,000 random updates a second left 11,522 of 20,000 unwritten expired rows after 90 s and 780 votes.
With 100 tables, the last expired row went after 123 s instead of 10.

## Cause

One changed key failed a whole batch, and its repetition met the next changed key. The schedule started four passes every 5 s.

## Fix

After its first conflict, a pass takes a writer id and uses the hold of conditional commits: no rows are written between a conflict and the repetition, which
therefore succeeds. The schedule is a queue, from which the end of one job starts the next. A long pass has up to 16 parts, which take turns with
other tables and release their snapshots. A failed pass backs off from 4 s to 5 minutes.

In one run each on 4 cores, the unwritten rows were then gone within 20 s and 93 votes, and the rows of 100 tables after 4 s.

## Alternatives

Neither was built.

- Halving the batch after a conflict: at 1% of the keys changed a second and rounds of 100 ms, only batches of some hundred rows succeed, which deletes a
  few thousand rows a second (calculated).
- A condition for each key needs the vote's keys in every owner's prepare, and in the rounds of large commits.

## Cost

While a pass conflicts, the table's writers wait for one more round after each batch, and the table keeps one writer id for each such part.
Each part scans from the start again.

## Test

`RowTtlScenarioTest.deletesABatchInFewAttemptsWhileItsRowsAreRefreshed` and `runsThePassesOfManyTablesWithinTheirInterval`.
