# Why the readers of a new process fall behind

## Problem

On separate machines, the slowest reader was 5 to 10 s later than the commits in the first 20 s of the traffic. In a run of 0.1.0, driver 0 with one live reader was never behind,
while two drivers with 20 each were 21 and 22 snapshots behind after 10 s. So the cause was in the readers' process.

A local run of 48 subtasks at 30,000 changes/s did not show it: the longest delivery was 0.5 s. The clusters' first commits take seconds, so their readers begin with a backlog.

**Method.** A new JVM opens 48 clients with TLS, for 12 jobs of 4 subtasks, of which a quarter read all columns. They read the same 70 stored snapshots, 9.4 million rows in all,
several times. Six nodes share the four cores, on a busy machine. The variants alternate.

## Cause

The first pass took five to seven times as long as the later ones. Profiles with compilation tiers showed the unpacking loops in the interpreter and in profiled code for seconds.
The compiler is one of 50 runnable threads. The slow code keeps the backlog, and the backlog keeps the threads runnable.
The [semaphore](parallel-readers.md#a-convoy-on-the-semaphore) against this applied from 64 KiB, and most messages of subtasks are smaller.

| Unpacking | First pass, four runs, s | Second and third passes, ns of CPU a row |
|---|---|---|
| Permits from 64 KiB | 5.0, 4.8, 4.7, 3.9 | 190 to 254 |
| From arrays of words | 4.1, 1.7, 2.4, 1.7 | 213 to 288 |
| **Permits from 4 KiB** | 1.7, 1.4, 1.5, 1.7 | 162 to 219 |
| Both | 1.6, 1.4, 1.7, 1.2 | 206 to 259 |

**A wrong guess** was that the `VarHandle` accesses were the cause: they were 60% of the cold unpacking. Commit 073996bc, on the branch `readers/word-unpacker`, replaces them by arrays of words.
It adds nothing to the permits, and its later passes were slower, so it was not merged.

The semaphore stays unfair, and no gRPC thread takes it, which were the two causes of the earlier convoy. The new limit has not yet run on separate machines.

## The caller's own code

Whatever the reading threads do with the rows starves the compiler in the same way. The benchmark hashes every row, and that time counts as delivery.
It now hashes on one thread for each core. This changes the benchmark, and an application with many more readers than cores keeps that cost.

| First pass with hashing, three runs, s | On cores without other work | Beside a test suite, with the machine short of memory |
|---|---|---|
| Permits from 64 KiB | 6.3, 4.2, 6.0 | 10.0, 10.3, 9.5 |
| From 4 KiB | 2.0, 2.1, 1.7 | 4.0, 6.9, 5.5 |
| **And permits for hashing** | 2.0, 1.8, 1.9 | 4.2, 4.7, 4.3 |
| And arrays of words | | 3.9, 4.5, 3.4 |
| A second pass | 0.8 to 0.9 | 1.9 to 3.0 |

So the permits for hashing gain only on contended cores, and that evidence is weak. Another series beside the test suite, without them, had shown no gain at all: 6.7, 3.6 and 10.7 s from 64 KiB, against 4.2, 5.6 and 9.2 s from 4 KiB.

## The warm client

| Reader | Result |
|---|---|
| One reader of all columns, 2.87 million rows or about 1.5 million changes, two processes | 1.9 and 2.0 s for the first pass; 0.54 and 0.58 s for the tenth, or 2.7 million changes/s, at 260 and 300 ns of CPU a row |
| 16 live jobs of 3 subtasks at 30,000 changes/s | 6.4 µs of client CPU a change, or 0.4 µs for each job |

A profile of 64 live subtasks was flat: event loops 26%, reading threads 28% with 8 for unpacking, the compiler 19%, writers 15% and the timer 3%.
In `dunmore` the drivers used 15 of their 48 cores, so the warm client's cost does not explain seconds. Why three drivers were late after the start is still unknown.
