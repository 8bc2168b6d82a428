# Merge policy

## Problem

Every rewrite of a row costs CPU and, with three replicas, three times its bytes. A probe of one more run costs a
few nanoseconds (see [key-search.md](key-search.md)). So the policy should rewrite as little as it can while a bucket stays below
24 runs, three quarters of the default bound. A bucket is made of 500 to 40,000 snapshots' worth of rows, depending
on the table, so no one fan-in suits all.

## Options

A simulation on sizes alone: equal runs arrive, no key is updated, and a merge is instant. Each cell gives rewrites per
row (the mean while the bucket grows from half to twice the stated size), the mean run count and the highest run count.
`MergePolicyTest` repeats it for the chosen policy.

| Policy | 500 snapshots | 2,500 | 40,000 | Merges per snapshot |
|---|---|---|---|---|
| Fixed fan-in 4 | 3.71, 8, 15 | 4.97, 10, 19 | 6.97, 13, **25** | 0.33 |
| Fixed fan-in 6 | 2.77, 10, 19 | 3.73, 12, 23 | 5.31, 16, **31** | 0.20 |
| Fixed fan-in 8 | 2.39, 12, 22 | 3.11, 15, **29** | 4.54, 19, **37** | 0.14 |
| At 20 runs, the youngest runs while the next is no larger than their sum | 1.83, 14, 20 | 2.72, 16, 20 | 4.40, 17, 20 | 0.11 to 0.22 |
| At 20 runs, the youngest generation (binomial schedule) | 1.83, 14, 20 | 2.72, 16, 20 | 4.38, 17, 20 | 0.11 to 0.21 |
| **At 20 runs, the range with the highest entropy of sizes** | 1.95, 13, 20 | 2.98, 14, 20 | 4.87, 15, 20 | 0.07 to 0.10 |
| The same at 18 runs | 2.18, 12, 18 | 3.19, 13, 18 | 5.29, 14, 18 | 0.08 to 0.12 |
| The same at 10 runs | 3.40, 8, 10 | 5.11, 8, 10 | 8.96, 8, 10 | 0.18 to 0.26 |
| The same at 3 runs | 24, 3, 3 | 54, 3, 3 | 219, 3, 3 | 0.94 to 0.99 |

## Choice

Fixed fan-ins either break the bound or rewrite 40% to 90% more than needed. The two suffix policies rewrite 6% to 10%
less than the entropy policy, but lose on two counts:

- Their largest merges start when all 20 runs are large, and take all of them. Real merges last seconds, and meanwhile
  new runs have two or three slots, so they are rewritten at every snapshot or commits are delayed. The entropy policy
  merges the large runs once they are the most numerous group, and leaves the young runs their slots. This is
  reasoning: the simulation has instant merges, and only the entropy policy was built.
- They run up to twice as many merges. With 256 buckets a young run has 80 to 300 rows, and a merge's fixed cost counts.

The entropy policy needs no state, only the sizes in the manifest, so a new owner continues where the last one
stopped. The trigger is 18, 19 or 20 by bucket number, so that buckets that start in step drift apart. With merges
installed two snapshots after their plan, the real engine had a mean of 13 to 15 runs and at most 21.

## Related decisions

- **One mechanism for merges, rewrites and bulk loads.** A compaction replaces adjacent runs by one run that can keep
  some of their slices. A rewrite of one slice keeps all others; a merge of disjoint runs keeps everything large.
  Loading 32 million ascending keys into 16 buckets rewrote 55 bytes per row, against 62 first written.
- **Two faults that the simulation could not show.** One bucket of 12 million bulk-loaded rows, then 2 million changes,
  rewrote 1,093 bytes per change.
  - The first guess was that disjoint loaded runs were merged with a young run that overlaps them all. Joining such
    runs first, without copying, gave only 838.
  - Printing the plans showed the main cause. While a merge of the 18 youngest runs was pending, the count passed the
    trigger again, and the best idle range was the two runs left: 1,670 MiB and 46 MiB. A large range that is older
    than a pending compaction now needs an effective fan-in of 3. That gave 90 bytes, and large merges fell from 2.5 to
    0.3 µs per change. Applying the rule to small ranges too let a bound of 8 reach 6 runs, which a test caught.
- **Positions are translated with bitmaps.** An `int[]` from input row to output row would take 48 MB for a bucket of 12
  million rows. A merge preserves the order within an input, so one Roaring bitmap of output positions per input slice
  says the same, with `select`. The installation of a merge that ran for many seconds was not timed by itself.
- **A merge starts from the latest published state**, not the planned one. Otherwise a task that waits longer than the
  snapshot retention finds the position lists of young runs deleted, fails, and queues again.
- **A wrong guess.** The outputs in one shared file were first installed independently. After a change of ownership, one
  bucket's slice could be installed, merged away and expired, which deletes the file, before another bucket's slice
  was installed. They are now installed together or never, and the property test checks it.

## Do the tests notice a missing rule?

Thirteen defects were planted one at a time. `TableEnginePropertyTest` caught twelve within its first ten seeds:
inputs checked by the first run id only, no late marks, no marks of the same snapshot, no carried positions, a partial
deletion vector at the start, an empty run dropped, a wrong run order, copied or new tombstones unmarked, tombstones
always dropped, a shared file installed in parts, and a truncated upper bound. It missed two runs that share only a
boundary key being taken for disjoint; `CompactionTest` now has that case.
