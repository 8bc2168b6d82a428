# A disk that was mounted just after the start lost its segments

An independent test of the core restarted three nodes before their second disks were mounted, and mounted those within 10 s. Each node deleted all segments
on its disk, and 20 acknowledged commits were lost. Commit d310476 did the same.

**Cause.** A start removed the index entries of a missing segment, but kept the segment in the catalog. The next maintenance took it for empty, and deleted its path.

**Fix.** A segment that the start's listing lacks leaves the catalog. If it returns, the next start finds an unknown segment and rebuilds the index. No checkpoint is
written before all its entries are removed, since that would list it with fewer live records.

**Cost.** A crash during such a start can cause a rebuild. The running node does not read the returned segments.

**Test:** `PackedObjectsTest.keepsASegmentThatReturnsAfterTheStart`.
