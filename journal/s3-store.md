# The S3 store

`ObjectStore` promises verified ranged reads. S3 checks a whole object or part, and returns no checksum for a range.

| Option | For | Against |
|---|---|---|
| Plain Parquet and Arrow files in the bucket | Engines could read the bucket directly | A flipped bit in a range or in the local cache becomes a wrong before-image. Engines need our deletion vectors anyway |
| The file service's format, with a CRC for each 4 KiB | One reader verifies the bucket and the cache, so the cache needs no sync and no checks of its own | The files are opaque to other tools |

The second was chosen. The cache has segments of 1 MiB, not whole objects, so that the first lookup in a 512 MiB file downloads two
segments. It is emptied at each start, which needs no index and costs a cold node. Other segment sizes were not measured.

The SDK's asynchronous client does multipart uploads by itself, but brings its own Netty beside Arrow's. The synchronous
client needs about 50 lines for them.

A node started with another store than the rest would publish files that no other node can read. The coordinator therefore records the
first node's store and refuses others.

## Measurements

Three nodes and one MinIO process on a shared, overloaded 32-core machine, with the `host` profile cut to 10 million rows, 32 buckets,
30,000 changes/s and 4 readers, for 40 s: verified, delivery p99 281 ms, lookup p99 11 ms, 1,600 segment downloads. The preload ran at 1.3
million rows/s. MinIO on loopback answers in milliseconds, so this says little about AWS.
