# Feeding DuckDB

## Problem

Analysts need SQL on live tables, within twice the time of DuckDB on a Parquet export, and key lookups in SQL under 20 ms.
DuckDB cannot read the files itself: they are in the file service, and their deleted positions are elsewhere.

## Options

Each way fed the same 8.4 million rows from memory (a long, a 7-byte and an 18-byte string) into one aggregate, with
8 DuckDB threads. They ran alternately, four times each after a warm-up, on 8 cores that other work saturated, so the
CPU column is the reliable one.

| Way | CPU, ns a row | Wall time, ms | Pushdown | Parallel |
|---|---|---|---|---|
| Java table function of the JDBC driver, with its batch string setter | 187, 234, 266, 207 | 1,075 to 1,209 | Projection | No: its API cannot raise the thread count |
| Arrow stream, from vectors that were already encoded | 97, 85, 49, 52 | 302 to 470 | None; a stream can be read once, so no self-joins | One reader |
| C API through `java.lang.foreign`, writing vector buffers | 36, 29, 30, 24 | 80 to 196 | Projection and predicates | A bucket for each thread |

The first plan was to find predicates in the output of `json_serialize_sql`, because the Java API has no filter pushdown.
That would repeat name resolution and the rules of outer joins. The symbol table of the driver's library showed that it
exports version 2 of the C API, which offers the optimizer's own predicates for each scan. We chose that.

The cost is a binding that is tied to one DuckDB release. The driver ships no header, and published headers differed from
the library: `parse_sql` has one parameter less in 2.0.0.1. `SqlPushdownTest` checks both the results and that filters
arrive, so it must pass after an upgrade.

## Pushdown only narrows

A scan never accepts a predicate, so DuckDB evaluates each again and a filter only has to keep every match.

- DuckDB reports `a > 1 AND a < 4` as BETWEEN, with no way to see that the bounds are strict. Both are taken as inclusive.
- NaN is the greatest value in DuckDB and matches no comparison in a column filter, so `>` and `>=` on floats stay out.
- A filter that is not accepted is not part of the plan, so the common-subplan optimizer could take two differently
  filtered scans for one. It is disabled; this is from reading its inputs, not from a failure.

## Guards and limits

- `enable_external_access` and `lock_configuration` are the boundary. Table functions such as `enable_logging` act on
  the shared instance, so the syntax tree is also checked against a list.
- A statement with 100,000 open brackets ran past a 60 s timeout, and the parser ignores interrupts. The tokenizer now
  bounds the depth first.
- Destroying a result waits for its running tasks, so describing an endless query hung until its timeout. It is interrupted first.
- Spilling is off, so that DuckDB needs no directory. Its memory limit does not count values inside expressions:
  `repeat('x', 600000000)` succeeded under a 200 MiB limit. [sql-process.md](sql-process.md) closes that gap.
- Handles and tickets carry the statement and its parameters, so a gateway keeps nothing for an idle connection.

## Measurements

Three nodes of 4 GiB held the `host` table with 5 million rows; `benchmarks/sql_queries.py`, since replaced, ran the queries. Nodes, load
and clients shared 8 cores with other work, at a machine load average of 80 to 180. The export was read by DuckDB 1.5.1.

| Query, without write load; median and range of 5, ms | Live table | Export |
|---|---|---|
| Aggregate, filtered by a string | 117 (102-193) | 95 (70-166) |
| Aggregate, filtered by a range | 115 (84-158) | 99 (96-111) |
| Group by two strings | 273 (244-354) | 163 (123-204) |
| Filtered group-by | 130 (108-195) | 116 (89-142) |
| Top 10 | 113 (81-131) | 84 (75-119) |
| Sum of medians | 748 | 557 |

A key lookup took 25.5 ms at the median and 44 ms at p99 without load. In its CPU profile the guard was 39% of the query
threads' time, and parsing type names 18%; both are now cached, after which one run gave 11.6 ms and 23 ms.
A wall-clock profile under load showed it waiting for
five coordinator reads, of which the one for the head in the schema call is gone. Old and new were not timed alternately,
so part of that gain can be noise.

The targets under load could not be judged on those cores. The full `host` rate saturated them without any SQL. At a
fifth of it, lookups averaged over 60 ms, and only the first query of the mix finished its runs (177 ms against 197 ms).
With 200 connections, 3,636 lookups succeeded with a median of 85 ms and a p99 of 3.6 s; delivery was not measured.
