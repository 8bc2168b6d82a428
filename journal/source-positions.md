# Source positions

## Problem

A job that reads one table and writes another must resume with no gap or duplicate. A consumer's position is stored apart from the
job's rows, so a crash between the two repeats work. A writer's sequence deduplicates only if the job replays the same rows in the
same commits, which a job that batches by arrival does not.

## Options

| Option | Outcome |
|---|---|
| A position row in the target table | Not chosen. It is in every scan and changelog, and needs a key of the table's type |
| Move the source's consumer in the target's head update | Not built. It works only for sources in the same cluster |
| A text in the writer's history | Chosen. The history is already in the manifest, so it is atomic with the rows, and costs other commits one byte |

## A former instance

Sequences already are a compare-and-set: commit n + 1 is accepted once. Two details make that enough.

- The position is part of the content hash. Otherwise two instances that have no rows for different positions would both be told
  that their commit is published. The hash also chains pipelined commits, so those behind a refused one fail.
- Without a fence the result is still right, but a killed instance's last commit can land after its successor has read the
  position, and the successor then fails. `resume_writer` therefore takes the next sequence with an empty commit.

That was wrong: the empty commit could be repeated by the former instance. [writer-fencing.md](writer-fencing.md) replaces it.

## Expiry

Writers expire after `writer_retention`. For a job that would look like a first start, and it would apply its whole input again. A
commit with a position therefore never expires. The first design let a later commit without a position end that. When such a commit
expired, an older segment would bring the previous position back, so a writer with a position now needs one in each commit.

## The example

- "Not delivered, and the ETA has passed" needs timers: either the ETAs of all open shipments in the job's memory, or a periodic scan
  that delays the stream. The example judges lateness at events.
- The initial scan can exceed one commit. Its position is a row count, since a snapshot's row order is fixed, and a tag keeps the
  snapshot across a crash.
- The job asks for the source's head after each commit and reads up to it, which batches without a second thread.

## Measurements

Four nodes of 7 GiB on a shared machine took `host` traffic of 200,000 changes a second on 16 million rows, with one reader and no
lookups. The job was killed during its initial scan, paused while a second instance started, and killed again; two nodes were killed in
turn, one of them during the initial scan. The paused instance ended with `SEQUENCE_REUSED`. All five verifications, of 2.1 to 2.3
million alerts, agreed, and so did the load's own. In three windows of 20 s afterwards, the lag was 82, 77 and 78 ms at the median and
237, 164 and 115 ms at p99. It starts at the snapshot's timestamp, so it leaves out the source commit's own wait and prepare.
