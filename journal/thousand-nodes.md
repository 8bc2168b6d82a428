# 1,000 nodes

**Problem.** A cluster of 1,000 machines was affordable for about 7 minutes, once. The earlier run of 1,000 processes on 64 machines
([scale-out.md](scale-out.md)) predated TLS, the monitoring collector and the catalog copier. Every figure here is from one run on the virtual
machines of docs/scale.md.

## Found by reading the code

TLS makes a first call to a peer cost a handshake on the transport's I/O thread, and connections close after 60 s without input. So each operation
that calls every node became a burst of 1,000 handshakes. Only the first row was measured before and after; the rest are computed from the code.

| At 1,000 nodes | Change |
|---|---|
| A connection whose handshake waits for over a second in the peer's queue is replaced by another one | It gets 8 s once the peer has accepted the socket |
| 100 tables that start together each list all nodes every 2 minutes for orphans: 100,000 handshakes at once | Above 100 nodes, a round runs with a probability of 100 over the node count. A listing has 4 calls in flight instead of 32. Orphans stay ten times as long |
| Every node reads the token list from the leader each second: 1,000 linearizable reads a second | Only gateways do. Other nodes read it when a scrape arrives |
| The collector calls all nodes at once | Batches of 32 |
| `bench` asks a different gateway for each sample of all nodes | It asks only the gateways of `--endpoint` |

Not changed: `describe_node` with `all` still calls every node at once. The catalog copier lists all nodes every 10 s while tables change, and the
cleaner does so for each dropped table. Both run on one worker, whose connections stay open. The copier could remember its last name, but would
then miss a copy with a higher sequence that its predecessor wrote late.

## Rehearsals

| Size | What happened |
|---|---|
| 493 whole storage nodes in each of two JVMs, on 4 cores each | Abandoned at 850 nodes. Every new placement map saturated both machines, and up to 428 nodes were suspected. Probably the harness: each node computes all 4,096 groups |
| 994 members that only register and send heartbeats, started at once against three new two-core coordinators | Before the first change above, all had joined after about 22 s, and 497 of them had opened 3,955 connections. After it, 12 s and 1,988, which is four each. The guess that the handshake queue would never drain was wrong at this size |
| The same, before the change, with the leader killed | A new leader within about a second, and no false suspicion in samples 1.5 s apart. In the steady state the leader's process used 0.27 to 0.30 cores, and its machine 0.6 |
| 254 nodes on 16 machines, with 101 tables on four one-core workers; 10,000 changes/s, 8 readers | Verified, with a delivery p99 of 0.85 s. The first 35 s had 14 s. Lookups had a p50 of 4.8 s on a single one-core gateway. After a worker was killed, delivery reached 14 s and repair took about 61 s |
| `cluster start --nodes 100 --memory 768m` on 9 shared cores | 138 s and 44 GB. A 6-second benchmark verified |
