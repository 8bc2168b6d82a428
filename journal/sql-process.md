# DuckDB in a child process

## Problem

DuckDB's memory limit does not count the values inside an expression. Macros bounded the functions whose result size is an
argument, and a watchdog failed queries as the process grew, but one step can build gigabytes: appending a string of 0.9 MB
to 2,048 rows took a node of `--memory 2g` to 3,238 MiB ([analyst-interfaces.md](analyst-interfaces.md)).

## Options

| Option | Outcome |
|---|---|
| A child process only for statements with functions that can multiply a value | Not built. A join or a constant in the result multiplies one too, so the list is everything, and there would be two engines |
| A child that the node polls and kills | Kept only for the node's own growth. A collector pause of 100 ms lets the child touch hundreds of MB, and a kill fails every running query |
| A child under `RLIMIT_DATA` | Chosen. The allocation fails, DuckDB reports it for that query, and the process lives on |
| A fixed share of `--memory` for the child | Not chosen. Its idle 140 MiB would have been half the heap of the smallest node, also where nobody runs SQL |
| The memory that the node leaves free, set again at each query | Chosen. The heap is touched at the start, so the node's size is steady, and a node at `2g` leaves about 750 MiB |

`RLIMIT_DATA` counts writable mappings, not resident pages. Three things made it follow the resident size:

- The child adds what is mapped but untouched after its start, which is stacks.
- jemalloc gets `retain:false`, and glibc two arenas and low thresholds, so that freed memory is unmapped.
- DuckDB started 128 threads for asynchronous file reads, with 1 GB of stacks. They are off.

Setting Netty's direct arenas to 0 to save memory made Arrow refuse to start.

## Memory

One node with `--memory 2g`, resident at 1,265 MiB; the child's peak is its `VmHWM` during the statement.

| Statement | Outcome | Peak of the child, MiB | 2 s later |
|---|---|---|---|
| `SELECT 1` | | 148 | 144 |
| `repeat('x', 600000000)` | `LIMIT_EXCEEDED` | 147 | 138 |
| A string of 0.9 MB appended to each of 2,048 rows | `LIMIT_EXCEEDED` after 0.5 s | 646 | 140 |
| `range(1000000000)` as a list | `LIMIT_EXCEEDED` | 142 | 142 |
| A lambda that builds 10 MB for each row | `LIMIT_EXCEEDED` | 666 | 139 |
| `repeat('x', 100000000)`, which the macros refused | Answered | 333 | 142 |

The child survived all of them. The macros and their limits are gone. The first query takes 2.1 to 2.6 s instead of 1.1 s.

## Moving rows

The node scans as before, and encodes chunks in the layout of DuckDB's vectors. A DuckDB thread asks for the next 512 KiB of
its cursor and waits, so a scan runs no more threads at once than it did. Pushing rows would overlap the two sides, but needs a
thread and a buffer for each open cursor, up to 512.

All of these were measured on a machine that other work saturated (load average 25 to 45 on 32 cores), so only CPU times
within one row are comparable.

| Group by two strings, CPU ms | Node | Child | DuckDB on the export |
|---|---|---|---|
| In the node's process, 8 million rows | 830 | | 280 |
| Bodies through the socket, the same runs | 720 | 640 | 280 |
| Through the socket, 16 million rows | 1,450 | 1,430 | 620 |
| Through shared memory, 16 million rows, after a restart | 1,710 | 1,350 | 700 |

The other four queries of the mix cost 1,140 ms in the node's process and 1,310 ms with the socket. With the socket, the
exchange was 27% of the child's samples in the whole mix, mostly wake-ups. Shared memory and larger messages left about 9% in
wake-ups and 12% in copies on the group-by. The table above does not separate that gain from the noise.

## Dictionary vectors

Hashing and comparing strings is 38% of the child's time in that group-by, and DuckDB avoids both on Parquet. The C API can make a
dictionary vector only by importing an Arrow dictionary array. In DuckDB 1.5.1 that gains nothing:

| CPU ns a row, three runs | Arrow strings | Arrow dictionaries | Parquet |
|---|---|---|---|
| Group by `carrier, status` | 58, 54, 58 | 74, 59, 62 | 19, 18, 21 |
| Group by `origin` | 35, 37, 34 | 41, 42, 42 | 10, 10, 10 |

The importer builds its vector with `Vector::Slice`, which has no dictionary id, and we take that for the reason. It was not built
for 2.0.

## Other changes

- Comparing doubles went through a general three-way comparison, 9% of the node's scan time in the mix. It is now a range test on
  integers, without a branch.
- The statement guard was 26% of a lookup's CPU time in the child, because each key is a new text. Its cache is now keyed by the
  tokens without their constants.
- Reading pages that the gateway does not own is about half of a scan's wall time. Caching them was not tried: only owners release the
  pages of merged files, so the cache would fill with dead files, and the gain would last only as long as a benchmark.

## The least limit

Earlier compilation and DuckDB 2.0 made both processes larger. In the Python tests, a node of `--memory 1g` reached 790 MiB beside a child that was idle at 163 MiB.
After two margins of 32 MiB, the child's limit was about its idle size, so its JVM exited in three test cases of two full runs, although both processes fitted.
The first guess, from jemalloc's message that it could not create a thread, was DuckDB's background threads; that was another effect of the same limit.

The limit is now at least 48 MiB above the child's size at its start. The node still kills a child with which it exceeds `--memory`. Heaps below 1 GiB compile at the default thresholds.
