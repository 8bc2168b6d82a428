# Writer fencing

## Problem

`resume_writer` took the writer's next sequence with an ordinary empty commit. A former instance that committed the same position without
rows had the same hash, was told "duplicate", and went on; the successor's next commit was refused. Against an instance that always had
a commit in flight, the takeover lost every race for the sequence and failed after the retry timeout.

## Design

A takeover is a commit without rows whose sequence and source position the committer assigns, and whose snapshot id is the writer's epoch.

A randomized model of instances with delayed, repeated and unanswered requests had no violation in 5,000 seeds. Each rule was then removed alone:

| Without | First violation |
|---|---|
| A hash that no other commit has | Seed 3: a commit of an instance without an epoch is acknowledged as the takeover's duplicate |
| A sequence that the committer assigns | Seed 2: the takeover loses to a commit |
| The condition `expected_epoch` | Seed 0: an abandoned attempt arrives late and fences a running instance |
| The epoch in each commit | Seed 22: the writer expires, sequences restart, and a former instance has the next one |
| The snapshot id as the epoch, with a counter instead | Seed 11: the counter restarts with the writer, and an epoch is issued twice |

## Rejected

| Option | Why |
|---|---|
| Only a random hash for the empty commit | It still races for the sequence |
| The epoch in the coordinator | A second commit point, which the position would have to be read against |
| Refusing commits without an epoch after a takeover | `open_writer` and stock clients would stop working on that id. The takeover has their next sequence, which stops them too |
| A new error code | Released clients retry a code that they do not know, and jobs already exit on `SEQUENCE_REUSED` |
