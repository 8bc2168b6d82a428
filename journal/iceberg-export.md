# Serving tables as Iceberg

## Problem

Queries that outgrow one machine need Spark or Trino, without a second copy of the data. The data files are Parquet with
field ids already. Three things do not fit. Iceberg names whole files, while a bucket holds slices of shared files. It wants
one cumulative deletion vector per file, while we store deltas per run. And its readers never say when they have finished.

## Decisions

Only the chosen options were built; the others were rejected by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| When to write Iceberg metadata | At each commit: cumulative vectors cost up to a bit per stored row, several times a second, even with no reader | On request. Commits pay nothing |
| Where to keep it | In the file service, which needs a writer, names and garbage collection | Nowhere. Each object is a function of table id and snapshot id |
| Path of a data file | Without the snapshot id. Engines could cache across snapshots, but a request could not be checked against a file list | Under the snapshot. A key only selects from that snapshot's files |
| Puffin files | One per snapshot: a single ranged read on another gateway would build all vectors | One per data file |
| Pin | An open reader on the gateway, which ends with that process | A lease in the coordinator for 61 minutes. Loads within a minute share one, so a gateway holds about 61 per table |
| History | Listing retained snapshots: thousands, none of them pinned | One snapshot per load |
| HTTP server | Netty, with hand-written flow control around blocking reads | The JDK's. One connection read data files at 293 MB/s |

A vector starts as all rows of the file; live slices are removed and their deleted positions added. A dead slice is thus
masked without any record of it. The manifests are refused unless the vectors' cardinalities add up to the stored rows minus
the buckets' live row counts.

## Equal bytes on every gateway

The manifest list records the manifests' lengths, and a retried read can reach another gateway. Four things would differ:

- Avro's sync marker is random. It is replaced after writing.
- `TableMetadata.Builder` records the current time. The metadata is written as JSON directly.
- Deflate output can depend on the zlib version. Manifests are uncompressed.
- `runOptimize` can keep a container's encoding on a tie. Run containers are expanded first.

iceberg-core writes the manifests, the Avro of the manifest list, the schema and the Puffin container. Its manifest list writer
is not public, and its vector writer takes one position per call, so the list's entries and the blob's frame are ours.

## Surprises

- PyIceberg 0.11.1 ignores `referenced_data_file` when it plans. Results were right, but each of 214 data files was paired with
  all vectors: 194 MB in the tasks, about 0.9 MB each. Bounds on the `file_path` column of the entry fix it.
- A file whose second or millisecond timestamps overflow microseconds stores them unscaled, and seconds then have no annotation.
  Loading such a table is refused. The check opens each file's directory, only for tables with such a column.
- We expected trouble with our restricted delta and dictionary pages in Spark's vectorized reader and in Trino. Both read every type unchanged.

## Figures

One run, on three nodes of 3 GiB that shared 8 cores with the driver, the engines and other work. The `host` table had 8 million
rows in 256 buckets and 205 to 232 files (575 MB), and took 30,000 changes a second. Each load saw a new snapshot.

| Step, from PyIceberg | First request of each of three gateways | Second |
|---|---|---|
| Connect and load the table | 491, 183, 161 ms | 25, 33, 22 ms |
| Get the manifest list, which builds all vectors | 456, 454, 332 ms | 106, 110, 92 ms |
| Plan the scan | 91, 54, 62 ms | 60, 55, 46 ms |

A count and two sums over the table took 7.4 and then 2.9 s in Spark, and 5.7 and 2.6 s in Trino. All four equalled our own scan
of their snapshot. Before its first request, a node had loaded no Iceberg or Avro class.

Not measured: billions of rows. The manifest list needs every vector's size, so its time grows with the deleted positions.
