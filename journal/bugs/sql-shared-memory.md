# K25: one query's memory failed other queries (partly open)

The journal had reasoned that a query of huge strings ends the SQL process with every running query. On a `2g` node, nine such queries ended the process twice,
and failed 6 of 7 ordinary queries beside them. An independent test of the clients showed the same without huge values: after the node had grown by 114 MiB, 26 of 60
concurrent sorts, joins and windows failed, each of which passed alone.

## Cause

The kernel's limit applies to the whole process. DuckDB does not count values inside expressions, and the queries' shares include memory that is borrowed from the node.

## Options

| Option | Why not |
|---|---|
| A process for each query | Each takes 210 MiB, so four do not fit beside a `2g` node |
| Admit only as many queries as have a full share free | Key lookups would wait behind long queries although they need no memory |
| Smaller shares when memory is short | A query that cannot spill would fail depending on the others |
| Repeat the queries that fail at the shared limit | Chosen |

## Fix

Such a query is run again on the same snapshots, unless it ran alone. The repetitions run one at a time and keep their threads, so fewer queries run while memory is
short. None of the 60 queries fails now. A query that is itself too large can run five times before it is refused.

A query that has sent rows is repeated too. `SentBatches` keeps a SHA-256 of its batches, and the repetition continues the result only if it starts with
the same ones. That costs a hash of every result.

Still open: a result without a repeatable order, such as that of a parallel scan, gets `LIMIT_EXCEEDED`. Storing each result before its first row would close
that, but would bound results by the spill quota and end streaming. It was not built.

## Tests

In `SqlEngineTest`: `repeatsQueriesThatFailForTheMemoryOfAnother`, `finishesPartlySentResultAfterTheProcessEnds` and `refusesToContinueResultWithRowsOfAnotherExecution`.
The second first had no other query, so it asked for the repetition of a query that had itself ended the process. It now has one, and checks every value.
`finishesUnorderedResultAfterTheProcessEnds` is expected to fail.
