# Coordinator requests: transport, reads, heartbeats

A head update is on every commit's path, a linearizable read on every lookup's, and idle CPU counts against the headline.
All figures come from `CoordinatorBenchmark` on a machine that other work kept at a load average of 25 to 240. The same
read cost 51 µs of CPU when the cores were busy and 235 µs when they were not, so differences under 2x mean little.

## Raft over our transport

The probe of Ratis's own transports gave a commit p50 of 8 to 12 ms (64 KB entries, so not comparable) and up to 3 s after
a paused leader with Netty. The recovery rule also has to filter votes and appends, which they offer no hook for. Ratis
accepts a custom `RpcType`, and that needs no second port or thread pool. Head update p50 is 1.6 to 4.3 ms once compiled, and up to 6.6 ms at the highest load. Commit-index
entries are off, since each would be a second synced entry per write; that was not measured separately.

A head update still costs 4 to 7 ms of CPU over four processes when sent one at a time. The profile is flat: JIT
compilation, thread handoffs, `fdatasync`. The one avoidable item was 3%: until a snapshot exists, Ratis lists a directory
on every append.

## Reads

| Option | p50 on the leader's node | Result |
|---|---|---|
| Ratis 3.3.0 `LINEARIZABLE` read | 0.001 ms | **Wrong.** Too fast for a round trip: a leader that had confirmed one read and was then isolated confirmed the next ones too. `isolatedLeaderConfirmsNoRead` fails with it |
| Term check of one follower, a 10 ms timeout per call for hedging | 0.04 to 0.20 ms | Woke the timer thread 3,000 to 5,000 times a second |
| The same, with one shared hedge timer | 0.04 to 0.13 ms | Chosen, since it saves a wake-up per read. The measured gain is within the noise |

We had expected Ratis's read to be slow, not unsafe. A follower's node attaches its own term to the request, which halves
the round trips: 0.04 to 0.15 ms, against 0.08 to 0.39 ms from a node that is no member. That node misses the goal of
150 µs of CPU (120 to 390 µs). An unchanged table is not sent again.

## Two Ratis defects, found by pausing a loaded leader

An idle leader survived the sub-second pauses of the `failover` mode. Under load, a woken leader failed every append until it was restarted.

1. Its step-down held the server's monitor and waited 5 s for an appender, which needed that monitor to report the
   higher term. The RPC layer now reports the term itself.
2. The appends that the new leader retried meanwhile ran concurrently, one failed, and Ratis chained all later appends
   to that failure. Requests now reach Ratis one at a time. From its source, that also closes a window in which a vote
   could overlap an append. A server that fails 30 requests in a row is restarted.

The `faults` mode has since run 40 faults under load without a stuck member. The longest commit was 838 ms at a load
average of 75, and 2.9 s at 240.

## Heartbeats and views

A heartbeat is a long poll, so one message pair gives liveness in both directions and prompt view changes. Deltas are
computed from the state version of each node and table, which is the same on every member. A history kept by the leader
would make each election send 1,000 full views.

| Interval, suspicion | Leader with 1,000 nodes and 980 commits/s | Idle, 4 processes |
|---|---|---|
| 150 ms, 550 ms | 0.97 to 1.00 cores | 4.8%, 10.3% |
| 200 ms, 600 ms (chosen; the same 400 ms of slack) | 0.87 to 1.01 cores | 5.7%, 6.7% |

The gain is within the noise, and the leader has no margin below one core. At 150 ms the transport threads of the three
members used 0.5 cores, and Ratis's threads 0.75. Putting several commands into one Raft entry is the next thing to try.

Waiting the full 600 ms for the previous leader would add that to the election. It gets 150 ms, and is suspected 90 to
145 ms after the first new commit.

## Deduplication

Returning the current table for a repeated head update is not enough: after a later term the caller could not tell that
its update had succeeded. Outcomes are stored per client until it stops waiting for them. To bound the clients without a
clock, a request carries a state version that it has seen, and is refused if an outcome since then may have been evicted.
