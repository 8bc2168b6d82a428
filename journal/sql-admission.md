# Admitting short queries beside long ones

## Problem

A gateway ran four queries at a time from one FIFO queue. Four long queries made `SELECT 1` wait 26 s, and nobody could list or cancel them.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Classify a query by its plan | Planning needs a slot, and row estimates do not bound a join or an expression |
| An additional DuckDB instance for short queries | A fifth budget exceeds the node's SQL memory |
| Suspend a long query | It keeps its memory |
| **Reserve a quarter of the slots, and preempt a query that proves long there** | Chosen: `QueryAdmission`. It needs no estimate and no memory, and costs up to two discarded executions of a query |

A preempted query can return its rows in another order, so a `TrialExecution` withholds its result until it ends or gets a regular slot.
An interrupted execution can report completion with a truncated result. Each execution therefore has its own id, so that a late interrupt cannot reach the next one.
The second trial keeps a short query that a cold JVM or a busy machine has slowed from waiting for a long one.

A function call that DuckDB cannot interrupt blocks the reserved slot until it returns. Killing the process for a preemption would fail the other queries.

## Measurement

`SELECT 1` from Python beside four endless queries, on one node with `--memory 2g` and three cores of a busy machine, in three alternating runs.

| | FIFO queue | Reserved slot |
|---|---|---|
| Median of 20, for each run | No answer until the long queries were cancelled after 5 s | 48, 50 and 27 ms |
| Slowest | The same | 166, 190 and 79 ms |
| Idle node, one median of 50 | 17.5 ms | 20.4 ms |

## Memory of idle slots

An exact `median` of 20 million rows failed at 177 MiB on an idle 4 GiB node, since each of four slots had a fixed share.

| Option | Result |
|---|---|
| Start a lone query with all memory | DuckDB cannot take memory back from a running query, so the next arrival waits or exceeds the node's limit |
| Exceed the share without taking slots | The kernel's limit then fails an arbitrary query |
| Chosen: after a memory error, take the idle regular slots and run again | No cost for a query that fits, and the reserved slot stays free. The first execution is wasted, and long queries wait meanwhile |

With `--memory 4g` and four cores, the limit rises from 177 to 533 MiB. A `median` of generated doubles in five groups finishes for 10 million rows, and still fails for 15 and 20 million.
