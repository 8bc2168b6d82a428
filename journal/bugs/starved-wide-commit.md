# Narrow commits starved a wide one

**Cause.** A commit needs all its buckets free at one instant, and each narrow commit restarts the pause of a bucket whose compaction is behind. With 32 writers of
one row on 16 such buckets, 4 of 4 commits to all buckets got `BACKPRESSURE` in the simulation.

**Fix.** A delayed commit holds those of its buckets that are paced against later commits. All 4 are then published. Holding all its buckets was rejected:
one hot bucket would stop the healthy ones. Large commits, which are prepared in the background, hold nothing.

**Test:** `WideCommitScenarioTest`.
