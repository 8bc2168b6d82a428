# SQL on the owners, and a budget for each query

## Problem

On 10 million rows and nodes of 2 GiB, a `GROUP BY` into 200,000 groups, `count(DISTINCT)`, a window and a full sort ended with
`LIMIT_EXCEEDED`, and small queries beside them failed too. Every query read all its rows on one gateway, so 3 billion rows would
take minutes whatever the size of the cluster. Only `totals` ran on the owners.

## Budgets

| Option | Outcome |
|---|---|
| One instance with a temporary directory | Spills, but what cannot spill still takes the memory of the other queries |
| A process for each query | 150 MiB and 2 s each. Not built |
| A DuckDB instance for each query thread | Chosen. The idle process grew from about 150 to 210 MiB |

A quarter of the 96 MiB that a node of 2 GiB reserves is too little to spill with (see the 33 MiB below). Taking more from the heap would cost every node
that never runs a query, so queries borrow half of the direct memory, and `RLIMIT_DATA` still bounds the sum. Values inside
expressions are outside DuckDB's accounting, so a query that builds huge strings can still exhaust the process for the others.

For 25 s, five clients repeated a `count(DISTINCT)` of 10 million strings, a window, a `list` of all rows, a small aggregate and a key
lookup. All 50 runs of the `list` failed, and none of the other 123.

## What runs on an owner

| Option | Outcome |
|---|---|
| DuckDB on each owner | Any expression, but a process of 210 MiB on every node, and passing a row to it costs more than all of `totals` ([sql-process.md](sql-process.md)). Not built |
| An expression interpreter in Java | A second SQL semantics to keep equal to DuckDB's. Not built |
| Owners group by plain columns, and DuckDB evaluates all expressions on the groups | Chosen |

DuckDB's C API offers a scan its projection and predicates, but no aggregates. So the syntax tree is rewritten: `sum(x)` becomes a sum
of an extra column `_sum:x`, and `count(*)` one of `_row_count`. Whichever other columns DuckDB then reads are the keys. That is right for
any deterministic expression of them, and needs no analysis of `GROUP BY`, `ROLLUP`, `HAVING` or `FILTER`. A predicate that the owners
cannot evaluate just adds a key.

- The `WHERE` clause reads copies of the columns. A predicate on a copy can only come from that clause, so it may be accepted for every
  copy of the plan, and if DuckDB still reads a copy, a predicate remains and the owners must not cut to the first rows.
- DuckDB joins `x > 1 AND x < 4` into a range whose strictness the API hides. Upper bounds therefore read a second copy.
- The first plan was to edit the text by the tree's locations. Those of operators cover only a part of the expression, so DuckDB prints the
  new tree. The rewrite is used only if that text parses to the same tree and has the same result columns.
- A position is a count of stored rows, not of matching ones. The bound of a top-N narrows the filter as the scan goes, so a
  successor of a failed owner would count other matches.
- An owner sends one set of groups for all its buckets. With one for each bucket, 200,000 groups would be 51 million rows on `dunmore`, not 13.

## Measurements

Three nodes of 2 GiB held 10 million rows of `shipments`, without write load. They shared 4 cores with the client, on a machine whose load
average was 20 to 40, so times vary by a third. DuckDB 1.5.1 read the export with 4 threads, alternately with the live query. All results were equal.
The first two columns are single sessions of 3 and 5 runs on cold nodes; the last two are medians of 9 on warm nodes, or of 3 for the slow queries.

| Query, ms | Budgets only, one thread | On the owners | With dictionary codes | Export |
|---|---|---|---|---|
| Count and sum of one status | 256 | 200 | 67 | 46 |
| Average in a range | 134 | 205 | 87 | 64 |
| Group by two strings | 1,160 | 406 | 116 | 101 |
| Filtered group by origin | 131 | 238 | 93 | 96 |
| Top 10 | 272 | 158 | 53 | 51 |
| Top 10 of all columns | 2,325 | 253 | 166 | 150 |
| Group by day | 287 | 140 | 80 | 45 |
| `sum(charge * event_count)`, on the gateway | 363 | 237 | 194 | 56 |
| Group into 1 million customers, sorted | 3,131 | 3,945 | 2,785 | 555 |
| `count(DISTINCT)` of 10 million strings | 3,287 | 3,024 | 2,903 | 617 |
| Window by customer | 3,125 | 2,268 | 2,157 | 590 |
| Full sort | 6,356 | 4,873 | 4,847 | 2,558 |

The first five are the mix of `analyst_interfaces.py`, at 1.16 times the export. The last four spill at 88 MiB with two threads, while the export has the
machine's memory. With a group for every ten rows, each of the 12 streams sees a group about once, so the owners reduce nothing.

- Only the queries that group by strings gain from dictionary codes; the rest of that column is warm code. The nodes' CPU time for the two strings fell from
  600 to 650 ms, to 350 to 420 with the codes, and to about 295 with a direct table for small numbers.
- Numbered batches looked small, so the scan joined them into one while the strings piled up in the numbering. A simulation with rows of
  10 KB showed it as too few results. Such batches are no longer joined.
- The first query took 146, 150 and 180 ms of the nodes' CPU, alternating with `totals` at 132, 152 and 148. About 20 ms of it is the gateway's
  fixed cost. Both run the same aggregator; the earlier code of `totals`, with the same loop, was not timed.
- The rewrite costs about 20 ms of CPU in the SQL process, in six or more statements of its own. No cache was built, since ad hoc queries would not gain.
- At 20,000 changes a second on those cores, three clients that repeated heavy queries raised the commit p99 from 257 and 243 ms to 375 and 444, and the delivery
  p99 from 268 and 251 ms to 754 and 473. That is more than the half that we aim for. The same run without the low priority is missing.
- A self-join of 10 million rows took 3.3 s on the gateway, and 11 s in a single Trino process through the Iceberg catalog, on the same cores.
- With `--memory 768m`, a query has 33 MiB. The group into 1 million customers and the `count(DISTINCT)` of strings still fail there.
- Nothing here was measured on several machines.


## Prefixes and disjunctions

A prefix becomes a range of two existing comparisons, so the owners need no new operator. An `OR` gives an `IN` filter for each column that all its operands compare for equality,
which turns a list of composite keys into lookups. An `OR` over different columns needs a tree of filters in the scan protocol, which does not exist.
We expected `now() - INTERVAL 5 SECOND` to need work too, but `QueryTime` already makes it a constant. `SqlPushdownTest` now checks that.
