# Monitoring without a cost to the main job

**Problem.** An operator had `describe_node` and a list of nodes. Nothing said what was wrong, and without a quorum `cluster status` only
timed out. The console needs cluster-wide rates and quantiles, at up to 1,000 nodes.

All figures are from a shared 32-core machine with a load average of 25 to 50.

## Who collects

| Option | Verdict |
|---|---|
| The browser asks every node | 1,000 TLS connections and a login for each origin. Not built |
| The gateway that serves a page asks every node | No history when the page opens, none for `cluster status`, and the traffic grows with the open pages. Not built |
| Counters in heartbeats | Puts the whole counter map into the leader's most delay-sensitive path, several times a second for each node. Not built |
| **One collector, the live gateway with the lowest id** | Linear traffic, capped at 100 calls a second by a longer interval. No election: two collectors for a moment are harmless. The history is lost when the role moves |

Nodes send histogram buckets, because quantiles of nodes cannot be merged. A node that joined or restarted is left out of one round; otherwise its
totals would appear as a spike.

Table state is read only on request, by 8 tasks with a deadline, and shared for 1.5 s. With 100 tables of 1,024 buckets, `/console/api/cluster` took
0.72 s on first use and then 0.18, 0.11 and 0.09 s, for 48 KB. Runs by bucket are sent only for the selected table. The page was checked with 1,000
nodes by multiplying a real reply; the collector ran with 7 real nodes at most.

## The hot path

A commit and a lookup batch each get two clock readings, one callback and two to four `LongAdder` additions. A loop of 5 million futures took 11 to
58 ns without the commit's hook and 158 to 248 ns with it, in four alternating runs. At 337,000 changes per CPU-second, a commit of 100 rows costs 300 µs, so that is under
0.1%. No end-to-end comparison was run: the machine's noise was far larger.

The Prometheus client's registry was not used, since the counters exist already. Only its text writer is, and its classes load at the first scrape.

## An idle storage node

The guess was that an HTTP port would add a few MB to about 105 MiB. With TLS on both ports, sampling and a scrape every 2 s, the node exceeded
150 MB. Native memory tracking showed no single cause: 47 MiB of heap, 24 of metaspace, 16 of code. Resident size, 30 s to 3 minutes after the
node had joined and received about 150 objects:

| JVM options | MB |
|---|---|
| `-Xms40m -Xmn16m`, as before | 155 to 156 |
| `-Xms16m -Xmn8m` | 144 to 148 |
| The same and `-XX:TieredStopAtLevel=1` | 130 to 131 |
| The same and `-XX:CompileThresholdScaling=10` instead | **130 to 136** |

Without C2, the last round of `StorageBenchmark` with one replica took 5 to 38% more CPU for a put (one run each, at the same time). Higher thresholds
save as much memory and still compile hot code fully, only later. Their effect on a busy storage-only node was not measured. Coordinators keep their options.

## The console

Plain ES modules without a build step, so that a checkout needs no npm. Names only ever become text nodes, and the content security policy has
`require-trusted-types-for 'script'`, so an `innerHTML` added later fails instead of injecting. Login is the browser's Basic prompt, which needs no
page, cookie or session on the server.

The screenshots found what the assertions had not: long names pushed the expiry column out of its panel, and without a quorum the page said
"Tables 0", which reads as data loss. Those panels are now hidden then.

A problem's command is a separate field and quoted for a shell: people paste it, and consumer names come from any client with the read right.

## Packaging

An outside project does not inherit our `dependencyManagement`, so it can resolve other Netty and Jackson versions than our tests do. `bin/test package`
therefore runs programs on the class path that Maven gives such a project, over TLS. `maven.repo.local.tail` lets both builds read the user's local
repository without writing our artifacts to it.
