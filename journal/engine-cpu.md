# The engine's CPU, a second pass

## Problem

`peer` took 3,170 ns a change, against a target of 2,380. A profile of 687b8d9 on an idle machine had 3,350 ns: gathering changelog rows 557, compressing them 426,
merges 307, receiving 283, old rows from Parquet pages 263, key search 251, sorting 190, the new run 176 and the JIT compiler 175. On a one-core owner of the
full-size job, the engine had 18% of the samples, two thirds of them in the key search, and most of those in reads of row files.

## Method

The machine had a load average of 10 to 57. One build differed from itself by up to 10% between cores, so versions ran side by side, and a change was attributed by its stage in a profile.

| Name | Command |
|---|---|
| Node | `bench --profile peer --rows 24000000 --memory 14g --duration 30`, on 4 cores each |
| Engine | `EngineBenchmark 12000000 16 80000 100 3000 0.053 0.8 32` |
| Owner | `EngineBenchmark 10000000 5 2000 1000 200 0.013 0 32 DIRECTORY`: 2,000 changes a round, a quarter of them from row files |
| Keys | `bench --profile shapes --nodes 1 --replicas 1 --memory 3g --warmup 12 --duration 8`, on 4 cores each |

## Results

| Changes per CPU-second | Before | After |
|---|---|---|
| Node: 687b8d9, and the first four changes below | 266,800; 262,750; 256,935 | 285,863; 290,880; 268,028 |
| Node: 687b8d9 and e2b14d25, which also has unrelated work | 271,983 | 289,566 |
| Keys, composite: the last three changes | 80,920; 79,565; 78,763 | 88,199; 84,546; 80,861 |
| Keys, string: the same | 72,128; 66,624; 71,968 | 78,305; 79,789; 85,633 |

`peer` gained 4 to 11%, and **the target is still missed**. The full profile gave 268,647 for e2b14d25 at a load average of 45, and was not run on an idle machine.

| Change | Its own gain |
|---|---|
| A gather groups each 2,048 rows by source (`GatherPlan`), and a selection prefetches its strings | Engine, prepare: 2,427 and 2,542 ns to 2,187 and 2,288, with the next change. About 220 ns of that are in the gather's stages |
| Three pairs of zstd states in one write | About 25 ns in the profiles; within the noise |
| Row file blocks are read into reused arrays | Owner: 4,050 to 3,350 bytes allocated a change, with the next change. **No measurable CPU**: prepare took 7,047, 6,428 and 6,836 ns before, and 6,644, 6,789 and 6,838 with all changes |
| A merge searches for 12 tombstones of a batch, and keeps all if older runs hold those | Owner, merges with all changes: 1,407, 1,236 and 1,279 ns to 1,124, 1,168 and 1,184. 3% fewer row file hits |
| A tree of losers with offset-value codes instead of a heap | Most of the "Keys" rows. The heap had 6% of a node with the composite key, and 3.5% with the string |
| The preloader sums without streams | It had 3% of a node with 1,024 buckets; not timed by itself |
| Selecting all rows of a batch returns it | A load of new keys allocates 834 instead of 1,000 bytes a row. Its CPU time was too noisy to compare |

**Wrong guess:** that the gather was limited by the number of misses in flight, and that short loops would make it three times as fast. It got about a third
faster. A missed line still costs over 20 ns in the shortest loop, so only fewer lines can help. A first version prefetched a whole column before
copying, and lost half of its gain, presumably because the lines had left the second-level cache.

Keeping every tombstone whose search needs the disk was rejected. Where keys are deleted soon after their insertion, that would cause full merges; the sample detects that case.

## The fixed cost of a round

With 40 changes a round on 2 buckets of 12 million rows, a round took 2.3 ms with its merges, and allocated 450 KB. About a third of that is the search for the
keys. At 5 rounds a second the rest is about 1% of a core, and no part of it is above a sixth, so it was left alone. The remaining 3.3 KB that a change
allocates are spread as widely: the largest avoidable parts are the tables of `DictionaryBuilder` (270 bytes) and the temporary bitmaps of unions (155).

## Not built

| Option | Estimate |
|---|---|
| Young runs keep the dictionary codes of their files, for 1 line a short string instead of 2.25 | 100 ns |
| Rows stay row-major from the sort to the encoders, in young runs and merges too | 400 ns. A row-major copy alone [gained nothing](key-search.md#young-runs-by-file-and-by-row) |
| A merge caches its compressed pages without decompressing them again | 2% of a node with wide rows |
| `DirectReader` fills its requests through a `ByteBuffer` | 1% of a one-core owner, where the accessors of `MemorySegment` show as separate frames |
