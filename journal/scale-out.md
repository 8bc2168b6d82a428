# What broke at each size

Every figure is from one run on virtual machines whose speed varies by up to 2 times; docs/scale.md describes them.

| Size | What happened | What changed |
|---|---|---|
| 4 machines, 8 cores | The first run across machines verified. At 50,000 changes/s with 40 readers and analysts, the delivery p99 was 2.8 s, and the JIT compiler had 36% of a node's samples two minutes after its start | Runs warm up for longer |
| 56 machines, bulk load | 1.45 million rows/s with commits across all buckets, after 70 s on too few owners | Commits of one bucket each, which compaction never rewrites: 2.5 million rows/s. Owners grow with the backlog |
| The same, more in flight | No snapshot at all | [overload.md](overload.md) |
| 56 disks | By computation, the fullest would hold 1.75 times the mean | [bucket-placement.md](bucket-placement.md) |
| 8 to 32 and 32 to 128 cores | Joining workers stopped commits for up to 16 s | [bucket-placement.md](bucket-placement.md#moving-buckets-under-load) |
| 32 cores, 1 million changes/s | Readers fell behind, those of 4 columns too | See below |
| 128 cores | 1.47 million changes/s, with the servers' processes using 14 cores | Nothing. Two of four driver machines sent half as much as the others, and fetches took 364 ms of a 608 ms prepare, so the network was the limit. More drivers were not tried |
| 3 billion rows under traffic | Cascades of cold owners; full collections; all owners fetching the same manifests; gateways reading buckets themselves | [overload.md](overload.md#the-second-attempt) |
| The same, with 40 readers | Readers outside the changelog cache each fetched every file | [fan-out.md](fan-out.md) |
| 1,000 processes | Commits stopped for up to 13 s while the copies of 34 lost nodes were repaired; the cause was not examined. `cluster status` took about 20 s with 100 more tables, and 5 s without them | Nothing |

## One reader's limit

At 1 million changes/s, a reader of 4 columns fell behind while it received only 10 MB/s. So the limit was the gateway's fetch: with 4 MiB of
read-ahead, one or two segments were under way, each from one peer. The read-ahead is now up to 32 MiB and 48 segments, shared among a
gateway's readers.

**That gain is not shown.** The later runs had a reader of full rows, which took about 40 MB/s, or 400,000 changes/s, even from an idle cluster,
with its thread at a quarter of a core. Before the change, such a reader on the same machine had drained its backlog about three times
as fast. The machines' load differed, and one TCP stream between them ranges from 40 to 130 MB/s, so the change may be neutral or even harmful.

A reader beyond one stream must be split by bucket. That is inefficient today: a changelog file holds one owner's buckets, which are scattered,
so a gateway that serves a range of buckets fetches nearly every file.

## Messages between gateways and owners

Each owner asks each gateway for rows in every snapshot. With 64 nodes in both roles, 400,000 changes/s took 19,000 calls a second and
13.7 cores; with 16 nodes it took 2,600 calls and 5.8 cores. (The first run also had a hot bucket.) Hence the advice to send writers to a few gateways.
