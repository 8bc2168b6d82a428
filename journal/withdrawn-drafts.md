# Withdrawn drafts

None of these is in the product, and no draft has a measured gain.

| Commit | Change | State |
|---|---|---|
| 79144321 | Round-robin memory for prepares, with a reserve for small ones | Its test has not run |
| d458832a | The same, and unflushed files | 298 of 300 table tests pass, including the property tests. `CompactionTest` and `BucketPreloaderTest` have one failure each. Other modules were not compiled. It needs a format version, a fixture and tests of expiry |
| 0a05e227 | One rule for the interval, batched head updates, fewer idle polls | `LookupScenarioTest` and `RecoverySequenceScenarioTest` have one failure each. The first may be a stale answer |

## Unflushed files

Under last write, a small changelog file determines its run: each key's last change, unless the key is absent before and after. The draft lets slices name that file.
The resident file is then the memtable, and the first merge is the flush. A cold reader converts the file to Parquet in memory, so scans and Iceberg need no second reader.
Only changelog expiry deletes it, unless the first retained snapshot from its own on names it.

New runs are 81 of 325 written bytes a change and replica ([engine-costs.md](engine-costs.md)). In one profile of `rehearsal` on six nodes, writing slices took 3.5% of the CPU,
and sending and receiving all puts 11%. So the estimated gain is a quarter of the bytes and about 6% of the CPU.
