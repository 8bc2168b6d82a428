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

Such a query is run again on the same snapshots, unless it ran alone or has sent rows. The repetitions run one at a time and keep their threads, so fewer queries run while memory is
short. None of the 60 queries fails now. A query that is itself too large can run five times before it is refused.

A query that has already sent rows cannot be repeated, since its order is not fixed. It still gets `LIMIT_EXCEEDED`.

## Tests

`SqlEngineTest.repeatsQueriesThatFailForTheMemoryOfAnother`. `finishesPartlySentResultAfterTheProcessEnds` is expected to fail.
