# The cost of a snapshot with up to 1,000 owners

**Problem.** Messages and the committer's work for a snapshot should grow linearly with the owners. No run had 1,000 owners, and the random simulation has at most 7 nodes.

**Result.** Messages grow linearly, and so do all bytes of the write path. **The bytes that the committer pushes to gateways with readers grow quadratically.**
They are now a quarter of what they were, and still halve the snapshot rate at 1,000 owners.

## Method

`ManyOwnersWorkload` runs N + 4 simulated nodes and a table of N buckets, so that the coordinators and the committer own none. With 1,000 buckets there were 999 owners.
One writer sends 20 commits, at most one every 200 ms, and each updates 16 rows of every bucket. In a second run, the gateway on each owner also streams its
bucket and serves a lookup for each snapshot. The changelog is folded with a check of each before-image, and it and the lookups are compared with the written values.

A request and its response are two messages, each with 100 bytes of header. Raft, Flight and TLS are not simulated. Counts are deterministic, and from one seed.

```sh
./mvnw -q -pl tests/fault -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=ManyOwnersScenarioTest -DownerCounts=64,256,1000 \
  -Dtest.jvm.options='-Xmx9g --add-opens=java.base/java.lang=ALL-UNNAMED -Djdk.trackAllThreads=false'
```

## For each snapshot

Messages; kB. The totals include the heartbeats and probes of that time.

| Without readers | 64 owners | 256 | 1,000 |
|---|---|---|---|
| `owner.prepare` | 126; 36 | 510; 151 | 1,998; 643 |
| `owner.assign` | 126; 22 | 510; 87 | 1,998; 344 |
| `staging.fetch` | 128; 25 | 512; 103 | 1,998; 407 |
| `storage.write` | 281; 462 | 1,128; 1,908 | 4,325; 7,442 |
| `committer.notifyCompaction` | 6; 1 | 26; 4 | 100; 15 |
| `committer.poll` | 2; 2 | 2; 5 | 2; 20 |
| `committer.submit` and `coordinator.write` | 4; 1 | 4; 1 | 4; 1 |
| Total | 1,025; 606 | 4,041; 2,477 | 15,644; 9,720 |
| Total for each owner | 16.0; 9.5 | 15.8; 9.7 | 15.6; 9.7 |
| The committer's node: messages; kB sent; kB received | 283; 54; 32 | 1,075; 226; 131 | 4,122; 941; 539 |
| Its CPU time (ms); allocated MB | 6.9; 2.0 | 15; 9.2 | 53 and 73; 31 |

| With a reader on each owner | 64 owners | 256 | 1,000 |
|---|---|---|---|
| `committer.poll` | 128; 141 | 512; 1,956 | 2,150; 30,139 |
| The same before the change below | 128; 521 | 512; 8,812 | Not measured |
| Total | 1,159; 750 | 4,597; 4,458 | 23,320; 40,791 |
| The committer's node: messages; kB sent; kB received | 409; 184; 40 | 1,585; 2,141; 166 | 6,412; 30,933; 692 |
| Its CPU time (ms) | 14 | 25 | 98 |
| Time between snapshots (ms) | 200 | 200 | 399 |

At 1,000 owners, the pushes take 300 ms of the committer's simulated link of 100 MB/s, so a snapshot also has twice the heartbeats and probes,
which exceeds the test's limits. The figures are from direct runs of the workload.
The CPU times are the real thread time of that node's events, from a temporary counter, in single runs on shared cores. They include the simulation's own work, and no sockets.
Repetitions at 64 owners differed by a factor of up to 1.8 after warm-up, so they show only that the growth is not above linear.

## For each second without writes

| Messages; kB | 64 owners | 256 | 1,000 |
|---|---|---|---|
| `coordinator.heartbeat`, all to the leader | 670; 141 | 2,590; 554 | 10,030; 2,158 |
| `membership.probePeer` | 1,088; 141 | 4,160; 541 | 16,064; 2,088 |
| Total | 1,791; 288 | 6,862; 1,112 | 26,504; 4,304 |
| Total with waiting readers | 1,993; 320 | 7,678; 1,242 | 29,294; 4,760 |
| The committer's messages without and with readers | 46 and 222 | 46 and 760 | 46 and 2,842 |

## The pushes

Every gateway with a session gets the changelog references of all owners, and one that serves lookups also gets all bucket versions, at 9 bytes each.
The references were CBOR maps with field names, and a bit set as long as the bucket's number.

| Option | Bytes of a push for each owner, at 64, 256 and 1,000 | Outcome |
|---|---|---|
| CBOR maps | 116, 125 and 172 | 170 MB a snapshot at 1,000 owners, by multiplication |
| The manifest's encoding | 23, 20 and 20 | Chosen. A gateway also keeps them encoded, and decodes them only for a reader |
| Each gateway names the buckets that it serves, and gets only those | Constant for each gateway | Not built: listings, the changelog cache and lookup routing assume whole snapshots. It is the next step |

## Other costs above linear

| Cost | Evidence |
|---|---|
| Every owner fetches from every gateway that has a commit in the group, and [their number follows the load](commit-gateways.md) | The code. These runs have one such gateway |
| A change of owners or of membership sends the whole list to every gateway or node | The code |
| A gateway that starts behind the pushes loads the manifests of all buckets | The first workload started 1,000 readers 24 snapshots behind, and exhausted the 11 GB heap that all nodes share |
| Each node scans all nodes in `PeerMonitor.probeSample` and `CatalogCopier.updateCopy`, on a timer | Half of the simulation's CPU samples at 1,000 nodes. It is small for one node |

When all 1,004 nodes started at once, the first leader gave up its term because its heartbeats were unanswered. The cluster then started normally.
