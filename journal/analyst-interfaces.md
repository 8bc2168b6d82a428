# SQL, Python and import under load

## Problem

The analysts' targets apply during the `host` profile's load, and had been timed only without it, on saturated cores.
A query could also take a node past `--memory`.

## Measurements

`benchmarks/analyst_interfaces.py --warmup 20 --duration 75 --connection-seconds 15` ran three times at commit c9b67ed on a
quiet AMD EPYC machine with 32 cores, which held four nodes of 15 GiB, the load and the clients. The table had 20 million
rows, a fifth of the profile's; the load was the full 200,000 changes a second. DuckDB 1.5.1 read the export. Every answer
was right and every load was verified.

| Figure | Runs 1, 2, 3 | Target | Met |
|---|---|---|---|
| SQL mix over DuckDB on the export | 2.70, 2.15, 1.98 | 2 | No |
| Sum of the mix's medians, live and export, ms | 822 and 304, 653 and 304, 525 and 265 | | |
| SQL lookup p50, ms | 17.4, 17.2, 15.1 | 20 | At the median |
| SQL lookup p99, ms | 38, 32, 34 | | |
| Delivery p99 of the worst second with 200 connections, ms | 518, 549, 424 | 1,000 | Yes |
| Lookups of those connections, p50 and p99, ms | 26 and 981, 25 and 1,033, 23 and 951 | | |
| Python scan of all columns, million rows/s | 2.41, 7.53, 6.71 | 3 | In two runs |
| Python write as one commit of 5 million rows, million rows/s | 0.82, 0.76, 0.84 | 1 | No |
| Python write in commits of 500,000 rows | 0.70, 0.73, 0.78 | 1 | No |
| CSV import of 5 million rows, with the JVM's start | 0.68, 0.71, 0.73 | 1 | No |
| The same, creating the table | 0.46, 0.48, 0.47 | 1 | No |

- The last import outlasted the measurement in runs 1 and 2, so the load's lookups and scans were off for part of it, and
  in run 1 for part of the other import. The default duration is longer.
- The slow scan of run 1 is unexplained. That run's host made its CPUs wait three to four times as long as the others'.
- The single commit, of about 750 MB, raised the delivery p99 of the load's table to 1.5 s for its worst second in every run.
- The p99 of the 200 connections was not profiled. Three of the four gateways load DuckDB in that phase, which takes 0.7 to 1 s.

## Speed changes

These were timed alternately on 8 cores of a shared machine, with three nodes of 4 GiB and no other load on the cluster.

**Import**, of 2 million rows of 14 columns. This change is in the table above. Its parts were not timed separately:

- A row is one string and an array of ends. The converters cut the fields out, so the parsing thread is down to about
  0.5 microseconds a row. There are six converters instead of four.
- Type inference runs a task for each column, beside the parsing. Splitting it by rows would need a merge of states that
  depend on the order of the values.
- ISO timestamps with an offset, as DuckDB and PostgreSQL write them, take the fast path.

| Seconds | Before | After |
|---|---|---|
| Existing table, wall | 5.4, 5.9, 5.3 | 3.8, 4.5, 4.0 |
| Existing table, client CPU | 17.7, 20.0, 18.4 | 11.5, 12.7, 12.1 |
| New table, wall | 11.9, 11.8, 13.3 | 4.3, 4.5, 4.8 |

A third of the remaining CPU time for 4 million rows is JIT compilation, and 40% is conversion.

**Python writes** spend their time in the gateway, not in Python. A commit above the spill threshold is sorted and gathered
into blocks while its upload waits, which was 22% of the gateway's CPU, all on one thread. The blocks are now gathered in
parallel. This came after the runs above and has not been measured under load.

| Million rows/s, 3 million rows | Before | After |
|---|---|---|
| One commit | 0.82, 1.07, 1.30, 0.98, 1.03 | 1.42, 1.34, 1.56, 1.36, 1.52 |
| Commits of 500,000 rows | 0.87, 1.22, 1.35, 1.01, 1.08 | 1.42, 1.31, 1.51, 1.45, 1.41 |

Each pair gained, but the ranges of the second row overlap.

**The SQL mix** is unchanged. In its profile, decoding and filtering are 32% of the CPU time, copying into vectors 7%, and
DuckDB's hashing of strings 14%. Strings are expanded from their dictionaries and then hashed row by row, so passing
dictionary vectors is the next thing to try.

The benchmark also showed that Flight's buffers are unaligned, for which pyarrow logged thousands of warnings when DuckDB read
a scanned table. The Python client now has pyarrow align them, which needs version 21.

## Second round

These ran on 32 cores that other work saturated, with four nodes of 7 GiB, 4 million rows and no load on the cluster. Three runs of
the whole benchmark met load averages of 100 to 200 and outlasted their traffic. The last, with 8 million rows and 50,000 changes a
second, gave a SQL mix of 3.52, lookups of 47 ms at the median, Python writes of 0.65 and an import of 0.31 million rows/s. Those
describe an overloaded machine. The child process added CPU time to the mix ([sql-process.md](sql-process.md)), so we expect it to miss
its target on an idle one too.

**Spills beside the upload.** Spilling was still 81% of the receiving thread's time. Up to three spills of a commit now run in
tasks of their own, while staging memory is at most half full. Old and new ran one after the other, not alternately.

| | Before, load average 30 to 50 | After, load average 70 |
|---|---|---|
| One commit, million rows/s | 1.27, 1.35 | 2.03, 2.05 |
| Commits of 500,000 rows | 1.14, 1.15 | 1.39, 1.23 |
| Upload of the one commit, s | 1.92, 1.74 | 0.98, 0.81 |

**Parallel CSV parsing.** The main thread spent 42% of an import in the parser and 16% in sending. It now only cuts the text at row
ends, which is about 7% of the process's CPU time. Import took 7.5 and 10.9 s before and 7.0 to 8.6 s after; with type inference,
18.6 s and 10.9 s. The machine had no idle cores to give it, so this shows no gain beyond the noise. A third of its 30 CPU-seconds is
JIT compilation, and no option helped:

| JVM options, two runs each | Seconds | CPU-seconds |
|---|---|---|
| Default | 7.3, 7.0 | 30, 28 |
| C1 only | 9.5, 9.5 | 40, 41 |
| Less inlining | 6.5, 8.3 | 28, 28 |
| Four compiler threads and huge pages | 7.6, 7.8 | 31, 32 |

**Variants of a small CSV file.** Spaces after separators were kept in strings and broke quoted fields. Trimming always would change
values that an export wrote, so only a header with such spaces turns it on. A total row, full-width digits or a spreadsheet error still
make a new column a string, and a date serial makes it an integer. Nothing is lost then, and the import now prints the types.

## Third round

These profiles are from four nodes of 3 GiB on 6 cores of a shared machine (load average 45 to 120), with 3 million rows and no
load on the cluster. Shares are from single runs.

**The benchmark** failed whenever its phases took longer than the load, whose schedule is fixed at its start. Ending the load on demand
would change the driver and not work for older commits. A phase that outlasts the load is now discarded and repeated during a new load
on the same table. With loads of 21 s, a small run needed four, all verified.

**Import** has no single bottleneck. Its main thread, on an existing table and without the class data archive:

| Activity | Share of wall time |
|---|---|
| Start-up, until the first row is read | 25% |
| Waiting for the 64 MiB of commits in flight, and for the last commits | 21% and 8% |
| Reading the file, in system calls of 8 KiB | 15% |
| Waiting for converters | About 11% |
| Encoding commits; finding row ends | 7%; 5% |

Of the client's CPU samples, conversion is 30%, parsing 6%, JIT compilation about a third and collection 6%. Collection pauses sum to 0.55 s.
Type inference is a second pass, and only for a new table. Reads are now 256 KiB. Alternating runs took 10.4, 7.6 and 7.5 s before and
8.7, 7.9 and 6.9 s after, which is within the noise; system time fell from 3.6, 3.7 and 3.5 s to 3.5, 3.3 and 3.0 s. A larger commit window
was not tried, since it needs a larger heap.

**A SQL lookup** took 25 ms: 9.5 in `GetFlightInfo`, which plans the statement for its schema, and 15.7 in `DoGet`, which plans it again.
Of the SQL process's wall time, about 25% is parsing and planning, 27% binding, half of it in coordinator reads, and 36% fetching the result.
Nothing was changed:

- A schema cache keyed by the tokens without constants would be wrong, because constants decide column names and types.
- Omitting the schema would move errors to `DoGet` for every stock client.
- Our Python client could build the ticket itself, which would improve the figure for no other client.

**The SQL mix.** Opening files was 17% of the gateway's CPU time. We first suspected that the cache of open files was too small, and then
missing replicas. In fact a node that is only a spare of an object's group put itself first among the holders, so each remote read began with
two failed opens and their exceptions. On four nodes that is a quarter of the objects. A spare now asks the replicas first.

| Three alternating runs, each after a restart | Before | After |
|---|---|---|
| Gateway CPU-seconds for nine rounds of the mix | 9.5, 11.1, 11.1 | 9.5, 8.2, 9.8 |
| Sum of the medians, ms | 706, 812, 816 | 586, 752, 973 |

The ranges overlap, and the wall time followed the machine's load.

## Memory of queries

This is the first answer, which [sql-process.md](sql-process.md) replaced.

DuckDB's limit counts its hash tables, sorts and aggregate states (`median`, `list`, `mode` and `string_agg` were all
refused), but not intermediate values of expressions.

| Option | Outcome |
|---|---|
| Fail queries by the resident size of the process | Chosen. It stops anything that grows over several steps, but cannot interrupt a step |
| Bound the functions whose result size is an argument, by macros that hide them | Chosen. Constant calls still fold, so they still become lookups |
| `RLIMIT_DATA` | Not tried: the JVM's own allocations would fail too, which ends the process |
| Replace the functions of DuckDB's allocator | Not built. They are not exported, so it needs the library's symbol table and object layout, and it misses `operator new` |
| DuckDB in a child process | Not built. It is the only complete fix, and costs a second JVM and a copy of every scanned row |

| Query on a node with `--memory 2g`, resident at about 1,330 MiB | Outcome | Peak, MiB |
|---|---|---|
| `repeat('x', 600000000)` | Refused | 1,337 |
| 60 nested projections, each with 32 MB of intermediate strings | Failed by the watchdog | 2,032, 2,002, 2,008 |
| A string of 0.9 MB appended to each of 2,048 rows | Failed by the watchdog, too late | 3,238 |

The last row is what remains: one step that multiplies a large value, by concatenation, `replace`, a lambda or a copy for
each row of a result. After it, the 1.3 GB stayed resident until we enabled the allocator's background threads; now it
returns in about 3 s. The watchdog cannot attribute memory, so it also fails other queries that ran during the growth.

## Earlier decisions

- Import parses text with FastCSV and its own value parsers, not with DuckDB's reader, because an error must name its line
  and column. Matching ISO timestamps by pattern was 28% of its CPU time. A fast path for them and a faster double parser took
  4 million rows from 38-44 to 21 CPU-seconds, in single runs.
- Parquet import and export go through DuckDB.
- Restore commits a difference that it computes by scans and lookups, not from the changelog, so that it works for tags past
  the changelog's retention.
