# K24 (partly open): disk use without a bound

**Found by** the project's own records: tombstones under a version column, a forgotten dropped table on a returning node, row files in a long run,
and the changelog of an abandoned consumer. Only [the dropped table](dropped-table-on-returning-disk.md) and the tombstones without a version are fixed.

A delete's version is promised without a time limit, and a consumer is bounded by `consumer_max_lag`.

**Cause.** Under a version column a merge kept every tombstone, also those of restores and retractions, which have no version and count as absent.

**Fix.** It drops those as under any other rule: once no older run holds the key. A slice's metadata does not tell them from the others, so a
requested compaction rewrites every slice that has a tombstone. For the same reason they start no merge, and a bucket with a single run keeps them
until it is written and merged again. Counting them needs a new manifest format, which was not attempted. Those in data files of format 1 stay, since they hold a version.

**Tests.** `UnboundedRetentionScenarioTest.dropsTombstonesWithoutAVersionInAFullCompaction`. `TableEnginePropertyTest` required every tombstone to stay.
It now requires exactly the model's count of those with a version, and at most its total.

**Row files are bounded.** They can fill their volume, as in that long run, but only down to its reserve. A row file also goes about a minute after its
data file, even if nothing releases it. `RowFileTest.usesBoundedSpaceWhileDataFilesAreReplacedWithoutARelease` and `keepsTheReserveOfTheDiskWhileDataFilesAccumulate` pass without a change of the product.
