# How the benchmark generates, times and verifies

## Problem

Every speed claim rests on `foldlake bench`. It has to drive 3 billion rows from small machines, check the answers of 40 readers
without becoming the bottleneck, and measure from several machines whose clocks differ.

## Rows without state

A list of live keys, as the first peer harness kept, is 24 GB at 3 billion rows, and a stored copy of each row is far more.
A row is now a function of `(seed, key, updated_at)`. Any row that is read back can be recomputed, and the record of a write is one
number. Zipf 0.8 needs no table either: its inverse distribution function is a fifth power. The price is that writers do not know
which keys are deleted, so some "updates" are inserts and some deletes change nothing; the peers get the same stream.

Thread CPU time per change, generating straight into Arrow buffers (32-core machine, other work running, two passes of 4 million):

| | Commits of 156 rows | Commits of 1,250 rows |
|---|---|---|
| A new batch for each commit | 173 to 215 ns | 103 to 122 ns |
| One batch reused by each writer | 93 to 120 ns | 87 to 95 ns |

The guess that allocation would not matter was wrong for the small commits of `host`: 15 vectors cost about 12 µs a commit.
The client copies the rows, so reuse is safe.

The first test of the batch size failed: the row is 147 bytes in Arrow, not the 138 that had been estimated. The strings are
those of the first peer measurements, so they stayed, and amplification is computed against 147.

## Verification

| Option | Cost | Blind to |
|---|---|---|
| A map per reader | 40 copies of the table; not built | nothing |
| A sum of row hashes per reader | 33 to 52 ns a full row, 12 to 21 ns for 4 columns | order; anything that table and changelog get wrong alike |
| The generator's record of a key sample | one hash a change, and at most about 200,000 events | unsampled keys |

The last two cover each other's gaps, so both run. `VerificationTest` shows each gap: swapping `-U` and `+U` leaves every digest
equal, and a write that both the table and the changelog lack passes the fold. The starting digest comes from the generated
preload, not from a scan, which saves one full scan and also checks the preload.

## Latency

Putting a send time in each row would make every reader build a histogram per row, and would miss deletes. Instead a writer keeps
`(scheduled send, snapshot id)` for each commit, a reader keeps one time for each snapshot, and the two are joined after the run.
A commit then counts as delivered only when its whole snapshot is, which errs on the slow side.

Wall clocks would add the machines' NTP error to a 500 ms target unseen. Drivers instead time the arrival of the same 21 commits on
the idle cluster, before and after the run, and the report gives the change.

## Analysts' CPU

Server-side timers were rejected: a lookup's cost is spread over gRPC threads, the transport, the coordinator's linearizable reads
and garbage collection. Alternating analysts during the measurement was rejected because the headline would then carry half their
load. Four extra phases (off, on, on, off) follow the measurement, and the report gives the spread of the two differences.

## What the first real runs corrected

- At 20 million changes/s offered and 540,000 reached, the report had no latencies at all: every commit that was sent had been
  scheduled in the warm-up. Unsent commits now count, with a lower bound.
- A healthy 6-second run failed the debt check, with 7.9 and then 13.4 runs per bucket. Tiered merging moves that mean between
  about 9 and 19 every few seconds, so thirds of 2 s compare phases of one cycle. The trend is now checked from 30 s on; the
  level is always checked.
- With 40 readers and cold JVMs, delivery began 10 s behind in both runs and took 17 to 19 s to recover.
  JIT compilation is the likely cause, not confirmed. The default warm-up rose from half the duration to twice, at most 30 s.

## The moving hot set

Its speed was open. It moves by one key per insert, the steady state in which each new shipment displaces an old one. This is
harder than a slow drift: 10% of the change rate is keys that turn hot while their rows are in old runs.

## Peers

Paimon needs one writer per bucket. Letting each of 16 writers generate the whole stream and skip the others' keys would charge
it for 16 generators, so one router thread partitions the stream, and its CPU time is subtracted.

Fluss runs on JDK 25, so no second JDK is needed. At 400,000 changes/s and 4 million rows (20 s, one run each, side by side), its
default 100 ms client batches gave 81,000 changes per server CPU-second and 500 ms batches 92,000. It gets 500 ms, although that
alone would miss the latency target.

Those figures are of Fluss 0.9.1. Version 1.0.0 keeps the defaults of the tuned options, so it has the same tuning, which was not searched again.
Its new limit of 85% on disk use is turned off, since it would refuse writes because of other programs' files. Its shared block cache stays off: the
buckets are equally busy.

The comparison had stopped working when the merge rules put Arrow types into the methods of an enum in `Workload`. Jackson inspects those, and
the peers have no Arrow on their class paths. CI only compiles the peers, so it passed. `WorkloadTest` now reads a workload without Arrow.
