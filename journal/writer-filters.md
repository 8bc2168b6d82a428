# Filters of writer segments

With a new writer id for each commit, the commit rate fell by a third to a half by 700,000 ids. To learn that an id is new, the committer read and indexed
one block of every writer segment, and its cache holds only a fraction of them.

| Option | Assessment |
|---|---|
| A filter in the manifest's segment reference | Every checkpoint would repeat megabytes. Not built |
| One filter block for each segment | Once the filters exceed the cache, each miss reads megabytes. Not built |
| Pages of fingerprints at the end of the segment, selected by hash | About two bytes a writer, and a miss reads about 32 KiB. Chosen |

In one run, 1,000 threads committed one row for each new writer. Three nodes of 2 GiB and the driver shared three cores of a busy machine.

| Past ids | Commits a second, in phases of 20 s | Mean |
|---|---|---|
| 125,000 to 430,000 | 2,881, 3,390, 3,446, 3,103, 2,454 | 3,055 |
| 430,000 to 740,000 | 2,341, 2,593, 2,406, 2,600, 2,908, 2,618 | 2,578 |
| 740,000 to 1,030,000 | 2,861, 3,090, 2,640, 2,857, 3,166 | 2,923 |

The rate shows no trend, but it varies by more than the goal of a tenth. The build without filters was not run again beside it.
