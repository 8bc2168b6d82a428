# Standbys and hedged prepares

## Problem

On 60 machines, the loss of an owner delayed delivery by up to 4.5 s, because its successors read by column. A later run showed a worse case: one owner's disk
took over 20 ms a read. Its applies took 1 to 8 s and once 78 s, it answered every probe, and the balancer left it its buckets for 4 minutes.
[standbys.md](../docs/internals/standbys.md) has the rules that followed.

## Method

```sh
bin/foldlake bench --profile host --nodes 5 --memory 800m --rows 14000000 --buckets 40 --rate 15000 --writers 8 --readers 2 \
  --lookup-rate 0 --warmup 40 --preload-by-bucket --duration 150 --faults kill_owner,pause_owner,pause_committer,pause_gateway
```

All processes shared four cores of a busy machine. The table exceeds the nodes' caches, but the operating system cached all files, so a cold read costs only CPU time here.
Each figure is one fault, and most nodes had several roles.

## Longest delivery

| Fault | Before | Standbys and a first hedge rule | Also the client's early failover, 8 million rows |
|---|---|---|---|
| None | 0.34 s | 0.36 s | 0.52 s |
| An owner is killed | 1.09 s | 0.67 s | |
| An owner is paused | | 0.69 s | |
| A commit gateway is paused | 2.31, 2.34 s | 2.56 s | 1.45 s |
| The committer, also a commit gateway, is paused | | 2.15 s | |
| The leader, also a commit gateway, is paused | | | 2.13 s |
| A committer that is also the leader is killed | 1.56 s | | 1.36 s |
| A committer that is also the leader is paused | 2.90, 3.39 s | | 2.79 s |
| An owner or the committer runs a quarter of the time: p99 | 0.48, 0.50 s, against 0.31 s | | |

No hedge ran for the paused owner. The other owners' puts waited 250 ms for its replica, so none was late relative to them before the suspicion.
Hedges are for owners that are alive. The final hedge rule has run only in the simulation, where a prepare that is held for 30 s delays no commit by 1 s.

Of the 2.79 s, the election took 0.77 s, the suspicion of the old leader 0.39 s, and three rounds on saturated cores 1.4 s. **That target is missed.** The two attempts
were the client's early failover, and keeping the committer off the coordinators, which applies from 32 workers on and was not measured.

The final build against its parent, one run each with `--duration 72`, which both verified. No prepare was hedged.

| Fault | Parent: longest delivery; commit gap | Final build |
|---|---|---|
| None | 0.30; 0.24 s | 0.30; 0.23 s |
| An owner is killed | 1.18; 0.87 s | 0.85; 0.62 s |
| A commit gateway is paused | 2.59; 1.65 s | **2.36**; 1.16 s |
| An owner runs a quarter of the time: p99, against 0.27 s | 0.44 s | 0.42 s |

So the 1.45 s above did not repeat, and **the paused gateway still misses the target**. Commits resume after 1.2 s, and readers take as long again. By the code, a stream's silence
counts only from when the reader waits for that partition, which is after the next snapshot has arrived on the others. Counting from its last message is the next attempt.
It needs care, since early health checks [overloaded the gateways](parallel-readers.md).

## Cost

From the first two columns' runs, in the 30 s before their first fault, and over their warm-up of 40 s.

| | Before | With standbys |
|---|---|---|
| Server cores | 1.52 | 1.46 |
| CPU time of the warm-up, which includes the standbys' first copies | 90 s | 99 s |
| Largest resident memory of a node | 580 MB | 566 MB |
| Row files, by design | The old runs of its buckets | About twice that |
| Heap, by design | 16 bytes and a key per 4 KiB of row files | The same for the standby's copies |

The final pair had 1.12 cores in both runs, 69 and 76 s in the warm-up, and 563 and 560 MB.
The steady cost is below the noise of these runs. By estimate, a change is copied about twice more, once for each merge level above a sixteenth of its bucket.
A table that fits into the caches has no copies and no messages.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who is the standby | A function of the owner and the replicas | A record in the coordinator, or a balanced assignment. Both need history, and a change rebuilds row files |
| What it keeps | Row files of the old runs | Young runs in its heap, which would halve every owner's cache. Applying each commit twice, which doubles the main job's CPU time |
| What is late | Three times the median answer of the round | Twice the usual slowest call, which was built first. The log of the 60 machines showed the same few owners slowest in most rounds, which that rule takes for normal |
| What bounds hedges | A longer delay for an owner that was just hedged | A budget of one hedge in ten rounds, which several slow owners would exhaust |
| After a win | The buckets stay | A move cancels the owner's running merges and moves its readers, for what can be one pause |
| A warm successor of the committer | Not built | In three takeovers, the new committer had loaded the head at most 10 ms after the gateways learned of its term. A table with far more metadata was not tried |
| Delete the relays and the balancer | Not done | Hedges do not help an owner that is only somewhat slow, and four cores cannot show what relays gain |

## Wrong guesses

- A standby first stopped when the cache of open files was half full. Shared files leave that cache only by eviction, so it is always full. A scenario test found it.
- A hedge that won hid the owner's later error, so an owner that could not reach a gateway kept its buckets. Two existing tests found it.
- A substitute's prepare used to cancel its node's own finished compactions, since their buckets were not in its request.

## A paused gateway, again

A stream's silence now counts from its last message, except that the reader must have waited for it for 175 ms. Without that rest, each late snapshot would check every stream.
Longest delivery in three alternating runs of `bench --profile host --nodes 4 --memory 1g --rows 500000 --rate 15000 --buckets 40 --writers 8 --readers 2 --lookup-rate 0` with four owners:

| Paused node, always an owner and a commit gateway | Before | After |
|---|---|---|
| Not the leader | 2.38, 1.38, 1.61 s | 1.24, 1.31, 1.48 s |
| The leader | 1.43, 1.40, 2.43 s | 1.52, 1.75, 1.71 s |

The leader was also the committer in the second run before, and in the first two after. Commits resume after 1.0 to 1.5 s in both builds. The additional health checks were not counted on many readers.
While a compiler shared the cores, a killed committer still took 2.39 s, and a paused leader 1.95 s.
