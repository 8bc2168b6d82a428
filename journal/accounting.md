# Accounting by class of work

With readers and analysts, nodes sent 10 KB for each change and rounds took seconds, and no counter said for what. The scheduler's pools and the
transport count by class. This entry covers the rest: the threads outside the pools, clients, disks, and how the figures are shown.

| Question | Choice | Rejected |
|---|---|---|
| CPU of the I/O threads | One figure for the transport and one for Flight, read from the threads' clocks at each sample | By class: two clock reads for each message |
| CPU of the collector | `schedstat` of its threads in `/proc` | Pause time, which omits concurrent marking and refinement |
| Class of a disk write | That of the writing thread, in `LocalDisk` | A parameter through every writer |
| Class of client bytes | A field of the call, which a changelog stream sets for each snapshot | By method, which cannot tell a live reader from a lagging one |
| Labels | New `class_*` metrics, derived from the flat names of `describe_node` | Labels on the existing totals, which would turn each existing query into five series |
| Rounds of a table | In the committer's memory, fetched for the selected table only | In each sample, which would grow with the number of tables |

The collector's samples now omit the counters that no rate needs and those that are 0. A node's usage is four arrays, about 270 bytes of JSON.

## What it showed

One run of `foldlake bench --profile host --rows 1000000 --rate 15000 --readers 4 --lookup-rate 500 --scan-interval 3 --warmup 10 --duration 45`, with
three nodes and the driver on four cores, and one node paused for 1.1 s:

- The classes covered 80.4 of 87.9 CPU seconds on one node and 46.3 of 51.8 on another, since their start.
- The kernel counted 990 MB of writes on a node whose files received 539 MB. The cause was not examined.
- A scrape of `/metrics`, which includes a sample, took a median of 4.6 ms.

## Bugs that the first tests found

- The receiver counted a connection's first message as `commit` until it was complete, whatever its class.
- A prepare's `fetch` was that of its slowest chunk. Twenty successive fetches of 100 ms appeared as 100 ms of `fetch` and 1.9 s of `apply`.
  It is now the time in which any chunk was fetching.
- The preloader compared file sizes with the page cache, which also holds 4 bytes a row of key tables. With narrow rows it took old runs
  before the young runs of other buckets. It also never retried a file that it could not read.

The hedge delay follows uniform slowness only after the first slow puts, which can still start spare uploads.
