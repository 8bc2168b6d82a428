# Placement and repair

## Groups

The map must stay small with 1,000 nodes, a node must talk to few others, and 4 nodes must fill evenly. A table of 4,096 groups with 5
holders each would change with every member, so the map holds only member sets and each node ranks them by rendezvous hashing.

| Nodes | Encoded generation | CPU to rank all groups | Groups a node is a replica of | Peers |
|---|---|---|---|---|
| 4 | 174 B | 2 ms | 3,038 to 3,119 | 3 |
| 100 | 3.1 KB | 5 ms | 93 to 147 | 81 to 97 |
| 1,000 | 33 KB | 25 ms (88 ms cold) | 3 to 27, mean 12 | 6 to 51, mean 24 |

More groups would even out 1,000 nodes, but raise the peers, and the chance that three failures share a group, in proportion. Around 100
nodes, nearly all are peers; messages still go only to the replicas of objects that a node holds.

Debouncing alone was not enough on paper: nodes that start 2 s apart would each get a generation. With the doubling spacing, the tests
bound 100 such nodes at 17 generations, and 1,000 nodes over a minute at 7.

## Holders offer, replicas fetch

| Option | Why not |
|---|---|
| A central index of objects | The coordinator stores nothing per file |
| Holders push | Two holders send the same object, and the receiver's rate is unbounded |
| Replicas list their holders | It misses copies on a node that left the map and returned |
| Digests per group in place of names | Under continuous writes they always differ |

Offers carry names, the receiver removes duplicates and bounds its own rate, and any node with a copy can start a repair. That is why the planner
need not wait for a lost node before it drops a generation. There is no index in memory either: a pass lists the directories, so it also notices
files that were removed from outside.

Without tombstones, a node that missed deletions would have them replicated again. The last 65,536 names cover a few minutes at full load;
orphan collection covers the rest. A table that was dropped and forgotten meanwhile is covered by neither.

Separate processes, 600 to 1,500 objects of 256 KiB, one run each. Times are from the end of a 2 to 4 s write phase, or from the restart or kill, until
every object has exactly 3 files and the under-replicated count is 0. All objects were read back and compared.

| Event | Time |
|---|---|
| A node resumes after a pause of 2 s (six runs) | 1.6 to 1.9 s, once 4.4 s |
| A node of 3 restarts empty (262 MiB, JVM start included) | 5.4 s |
| A fifth node joins under load | 2.2 s |
| A node drains under load | 3.0 s |
| A node of 4 is lost | 34 s, of which 30 s are the removal delay |

## Checks of the guards

Removing any of these makes its test fail: the file sync, the directory sync, verification before a trim, and the refusal of older generations.

## An idle node

Two processes with the transport and heartbeats, from 15 to 45 s after their start, one run: 660 ms of CPU and 160 MB resident with an empty
`StorageNode`, 570 ms and 158 MB without it. The storage role wakes once a second for its status, and every 30 s for repair and scrubbing. These
processes ran from a test class path; [node-jvm.md](node-jvm.md) has the size of a real node.
