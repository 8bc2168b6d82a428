# Filters on change streams

**Problem.** A job that wants the late shipments reads every change and drops 99% of them. Dropping rows on the server one
by one breaks the fold: an update that takes a row out of the filter must reach the reader, although its new image does not match.

**Rule.** The filter runs on each image. A `-U` and `+U` that both pass stay an update, a lone `-U` becomes `-D`, and a lone `+U`
becomes `+I`. The pair is always in one batch, so no state crosses batches, and the output is the same on every gateway.
That keeps the clients' resumption by row count. Two alternatives were rejected by reasoning:

- A changelog per filter, written in the prepare step: forty readers would slow every commit, and could not read history.
- Comparing images numerically when skipping updates: `0.0` to `-0.0` would be lost. The comparison is bit for bit.

**Method.** `benchmarks/stream_filters.py` on one node of `6g`: 2 million changes of 20 columns, read by pyarrow. Node and
readers shared three cores of a machine at a load average of 27 to 87, and the variants ran one after another, so only large
differences count. Medians of five runs: node CPU and bytes for each change of the unfiltered stream, per reader.

| Variant | 1% match, 1 reader | 1% match, 8 readers | 50% match, 1 reader | 50% match, 8 readers | No filter, 8 readers |
|---|---|---|---|---|---|
| Each stream decodes for itself | 498 ns, 2.3 B | 335 ns | 665 ns, 110 B | 456 ns | 34 ns, 61 B |
| Streams share decoded columns | 472 ns, 2.3 B | 105 ns | 625 ns, 110 B | 199 ns | 43 ns, 61 B |
| Shared, and the output is compressed (chosen) | 513 ns, 1.1 B | 122 ns | 955 ns, 35 B | 463 ns | 46 ns, 61 B |

- **Wrong guess:** that a filter saves the gateway work. An unfiltered stream sends stored, compressed buffers. A filtered
  one must decompress every selected column of any batch with one match, which is 6 to 10 times the CPU. Only the filter's
  columns are decoded if no row of a batch matches (25 ns), or if all do, when the stored buffers are still sent.
- **Sharing** cuts the CPU of eight readers by 2.3 to 3.2 times. It also serves readers that divide the buckets. The cache
  holds 32 MiB and exists only while two streams decode, so that a lone reader leaves nothing for the collector to copy.
  It is least-recently-used: a frequency-based policy would prefer batches that every reader has finished.
- **Compression** takes that gain back at 50%. It stays, because without it the filter sent 1.8 times the bytes of no filter
  at all. A stock client on a fast link can send `"uncompressed": true`.

**Not done.** Page statistics could skip batches. Readers with equal filters [now share](parallel-readers.md#equal-filters) the encoded output.
