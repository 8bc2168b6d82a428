# STOP-3: commits within the limits exhausted the heap

**Found by** independent tests of the table engine and under stress. Each of these ended a node, and a retry could end the next.

| Trigger | Cause | Fix |
|---|---|---|
| 900,000 deletes, or a restore that undoes a load | A chunk was budgeted by its keys, and kept the before-images of all its parts | `ChangelogPart` estimates them from the slices. Beyond twice its incoming rows, it reserves memory for one file at a time, until that is durable |
| An update of one large row | Both images were copied into a tree, two buffers of twice their size and the result | No tree, exact sizes, compression in place, and Parquet pages that end within a long list. The rest is reserved |
| Concurrent large lists | A row of nine times its message waited for staging memory outside every budget | Such rows need a permit from their decoding until they are staged |
| Many versions of one large row | Versions were reduced only within a spill file | `SpillMerger` reduces them during the fetch. Spilled large rows also count towards a group's limit for one key |
| Keys with a common prefix of over 1 KiB | Chunks were cut at truncated samples, which were all equal | The owner asks the gateways to divide such a chunk by whole keys (`RangeSplitter`) |

Reading the code showed two more gaps. Spilled rows were sampled at their encoded size, down to an eighth of the decoded one. And a chunk returned its memory while up to 16 MiB
of its files waited for storage. Both are closed.

An independent test of this fix found two more cases under `partial_update` at `768m`. Concurrent updates of one 8 MB row ended the node, since a round could copy 64 MiB for one key on any heap;
that is now at most a sixteenth of the heap, and reserved. A delete of a 30 MiB row reserved a copy that it never makes, and was always refused.

Whole keys in the samples were rejected: 64 KiB for each block of a 2 GiB commit exceeds the heap. The heap's existing grants could not serve as reservations, since they end after 250 ms.

**Cost.** Work with large reservations runs in turn, also across tables. A changelog buffer that does not compress to 8 MiB is stored plain. Large commits have more chunks.

**Still open.** A `768m` node has no room for both images of a row above about 22 MiB, and refuses the update with `BACKPRESSURE`. The other commits of its round
[are published](unreadable-file-fails-group.md). Compression is in place, so we tried to reserve two copies of the images instead of three. An idle node then updated rows of 27 and 32 MiB, but
refused every uncompressed stream of those snapshots: both images are in one batch, which reserves up to 256 MiB of a heap of 260. A consumer that can never continue is worse
than a refused commit, so that was undone. A fix must first send such a batch without decoding it. `test_updates_a_row_near_the_size_limit` is expected to fail, strictly and only with that refusal, which must leave the row unchanged.

**Tests.** `MemoryBoundTest.storesEachFileOfLargeBeforeImagesWithinAReservation`; the `test_updates_` and `test_commits_` cases of `test_memory_limits.py`; `NestedColumnWriterTest`.
