# Packing the changelog for delivery

## Problem

On one-core virtual machines a sent byte costs about 13 ns of the core (TLS, kernel, tunnel). In the main job a node sends each
changelog file to 10 readers of all columns and 30 readers of four. At the stored sizes below that is 1,850 bytes, or 24 microseconds,
for a change. Files must stay readable by stock Arrow clients ([changelog-compression.md](changelog-compression.md)), but the Java client can
accept anything, and a microsecond spent once is cheap against 40 transfers.

## Encoding

docs/formats/packed-buffers.md specifies it. It restores single Arrow buffers byte for byte, so nulls, nested types, row masks and
column selections need no code of their own. All numbers go through one cascade: drop repeats, turn decimal doubles into integers,
take differences, split clusters and outliers, pack bits. A sorted sample of 48 values decides each step. Short strings are codes
and entries, and the entries are byte planes. The codec has no zstd: where that is better, the stored buffer is kept.

Bytes and thread CPU time for a change, over 40 generated batches of 2,500 shipments changes (1.88 rows each) in 5 buckets of a table with
3 billion keys. The before-images' versions are modeled: 60% from the last 10 minutes, the rest preloaded. Best of 25 passes on a shared machine.
Packing includes decompressing the stored buffers. `_snapshot_id` is constant and left out.

| Column | Stored bytes | Packed bytes | Packing, ns | Reading stored, ns | Reading packed, ns |
|---|---|---|---|---|---|
| `shipment_id` | 3.5 | 3.5 | 39 | 16 | 16 |
| `customer_id` | 3.1 | 2.7 | 30 | 16 | 5 |
| `status` | 4.9 | 0.8 | 110 | 52 | 11 |
| `origin` | 4.8 | 1.9 | 104 | 48 | 31 |
| `destination` | 4.8 | 1.9 | 104 | 48 | 32 |
| `carrier` | 3.6 | 1.0 | 110 | 51 | 23 |
| `tracking_number` | 15.1 | 11.9 | 160 | 61 | 34 |
| `weight_kg` | 8.0 | 2.4 | 31 | 12 | 7 |
| `charge` | 3.1 | 2.6 | 39 | 22 | 9 |
| `latitude` | 15.0 | 13.3 | 29 | 2 | 16 |
| `longitude` | 15.0 | 13.2 | 28 | 2 | 15 |
| `eta` | 11.8 | 9.7 | 40 | 19 | 12 |
| `updated_at` | 10.6 | 6.7 | 45 | 19 | 14 |
| `event_count` | 1.9 | 1.4 | 35 | 26 | 4 |
| `_kind` | 2.2 | 0.1 | 71 | 27 | 5 |
| `_commit_index` | 1.1 | 1.1 | 26 | 14 | 14 |
| All | 108.6 | 74.2 | 1,000 | 433 | 248 |
| Billing, with `_kind` and `_commit_index` | 25.4 | 14.9 | 329 | 150 | 69 |

Each step by itself, measured by turning it off. The machine's load moved the times by a fifth; the time to read the stored
columns, which is the same work in each row, shows by how much.

| Without | All, bytes | Billing, bytes | Packing all, ns | Reading packed, ns | Reading stored, ns |
|---|---|---|---|---|---|
| nothing | 74.2 | 14.9 | 861 | 218 | 369 |
| splits | 82.9 | 18.8 | 639 | 149 | 299 |
| differences | 80.8 | 15.3 | 692 | 206 | 302 |
| decimal doubles | 78.9 | 14.9 | 699 | 176 | 300 |
| string packing; only offsets are packed | 77.2 | 17.0 | 511 | 200 | 327 |
| repeats | 76.7 | 15.4 | 814 | 203 | 323 |
| dictionaries; only adjacent strings share an entry | 76.4 | 17.0 | 756 | 195 | 306 |

String packing is the most expensive step for its gain, and still saves 93 bytes of the 40 transfers, 1.2 microseconds, for about 0.3.

| Changes in a batch | All, stored | All, packed | Billing, stored | Billing, packed | Packing all, ns |
|---|---|---|---|---|---|
| 100 | 120.1 | 93.2 | 30.5 | 23.6 | 1,006 |
| 300 | 112.6 | 78.5 | 27.4 | 17.0 | 1,065 |
| 1,000 | 109.7 | 75.3 | 26.0 | 15.5 | 927 |
| 2,500 | 108.6 | 74.2 | 25.4 | 14.9 | 907 |

## Wrong guesses

- The flag for a repeated value was expected to be the main gain. Differences and splits recover most of it, and splits, which were not
  planned, gain most: the timestamps of after-images are close together, and those of before-images are not.
- The estimate for billing was 12 bytes. Key, charge and timestamp are random and take 12.8.
- Repeats were first judged by the width of the whole range. One outlier then made a column of 2-bit values take 3.3 bits instead of
  3.0, so the sample decides that too.

## When to pack

Packing all columns takes 0.9 to 1 microsecond and saves 34 bytes, 0.45 microseconds, for each remote reader, so it pays from the third.
On loopback a byte costs 0.7 ns, and the client does not request it. With a network cost between the two, a few readers lose up to that microsecond.

Two rules were rejected without a measurement. Packing at a column's third request sends the stored bytes to two of ten readers, and loses
with exactly three. Counting a table's open streams also counts those that read other partitions or positions. Instead a stream
registers its columns with the cache entry when it requests a segment, and withdraws them after sending it. The first stream that finds the
segment loaded starts one task for all columns with three registrations, and the others wait for the same future. A lone or lagging
reader never reaches three. The packed columns are direct memory that counts towards the entry and is freed with it.

## In a running node

One node, writer and 40 Java readers in one process on four shared cores; 120 commits of 2,500 changes in each run, alternating, over loopback.
The last column is the whole thread of a reader of all columns, with its waits and wake-ups. The first packed run includes compilation.

| Run | Sent bytes a change, stored | Packed | Million rows per CPU-second, stored | Packed |
|---|---|---|---|---|
| 1 | 1,896 | 1,203 | 2.8 | 1.2 |
| 2 | 1,748 | 1,150 | 3.2 | 4.5 |
| 3 | 1,703 | 1,172 | 3.4 | 4.5 |
| 4 | 1,669 | 1,151 | 3.4 | 4.3 |

The node's CPU between machines was not measured here. At 13 ns a byte, 550 bytes fewer are 7 microseconds of a change for 1 spent.
