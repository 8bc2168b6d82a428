# Dictionary codes from the sort to the encoders

## Problem

Strings took a quarter of a node under `peer` ([engine-costs.md](engine-costs.md)). Each stage copied their bytes, at over two cache lines a value, and the changelog,
the new run and every merge hashed them again.

## Design

Each string column of a table has an append-only dictionary in memory. An incoming value is hashed once, before the sort. From there a `BytesColumn` carries 16-bit codes,
and builds its bytes only for a reader that asks for them. A data file's dictionary is translated once. Both encoders renumber codes without hashing. No stored format changes.

| Question | Choice | Rejected |
|---|---|---|
| A third kind of column | A second form of `BytesColumn`, so that every reader stays correct | A new type, which 55 classes would have to handle |
| Sources with different dictionaries | The gather reads the entries, and returns plain bytes | Decoding whole resident columns for one lookup |
| Many distinct values | The dictionary is dropped at 16,384 entries, and tried again after a million rows | A decision from a sample, which a column whose values drift would outlive |
| Many tables | A table gets dictionaries only while half of their budget is free | Eviction alone, under which busy tables would rebuild them in each chunk |
| Concurrency | Only a new value takes a lock | One lock for a batch, which a merge thread of a low priority could hold against a commit |

The same change packs numbers from their `long[]`, without the Arrow buffer and its two copies. It was not timed by itself.

## Results

Thread CPU, ns a change. Old and new ran at the same time on two cores each, which were swapped for the second run. The machine had a load average of 40.

| `EngineBenchmark` | Stage | Before | After |
|---|---|---|---|
| `6000000 16 80000 80 2000 0.053 0.8 32`, as `peer` | Prepare | 1,802; 1,787 | 1,450; 1,374 |
| | Merges | 347; 345 | 275; 250 |
| | The load's prepare | 1,882; 1,517 | 1,750; 1,536 |
| `2400000 16 1250 2000 600 0.013 0 32`, as an owner of `rehearsal` | Prepare | 3,453; 4,282 | 3,937; 4,075 |
| | Merges | 1,155; 1,353 | 1,273; 1,273 |
| | Finish, which is unchanged | 217; 286 | 278; 286 |

The engine takes a fifth less for large snapshots. For small ones, the difference is within the noise. Written bytes are equal.

On a node, the noise exceeded the gain. These are alternating runs of `bench --profile peer --rows 16000000 --memory 8g --warmup 25 --duration 20`, with the driver on the same
four cores, at load averages of 37 to 137. The gateway's threads do the same work in both builds, so they show the speed of the machine.

| | Before | After |
|---|---|---|
| Changes per CPU-second | 262,074; 298,536; 306,613 | 268,105; 287,686; 389,444 |
| CPU of the commit class over that of the gateway's threads | 5.7; 6.1; 6.6 | 4.6; 5.0; 5.0 |
| JIT compiler, ms a second | 109; 109; 148 | 163; 157; 107 |

The third run before the change fell behind, to 1.65 snapshots a second. The first run after it lacked the fix below. Stage by stage, two profiles give a node about 13%.
**`peer` still needs 1.5 times the efficiency of 0.1.0, and this does not reach it.** What remains is spread: the compiler 16% of a short run, file writes 10%, receiving 9%,
old rows from Parquet pages 8%, packing 9%, the key search 6% and merges 5%.

**A wrong guess:** that the size of a range of codes is cheap enough to compute wherever it was before. The binary search for the end of a changelog batch
took 2.5% of a node, until it stopped measuring the same rows again.
