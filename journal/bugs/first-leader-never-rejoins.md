# The first leader of a new cluster never caught up

Found by the load test of [candidate-restarts-during-term-write.md](candidate-restarts-during-term-write.md).

**Symptom.** A new cluster's first leader was replaced before it had replicated its entry at index 0. It then refused
every append, so the loss of either other member stopped the cluster. The timeouts first looked like plain overload.

**Cause.** For a request without a previous entry, Ratis 3.3.0 (`ServerImplUtils.effectiveCommitIndex`) takes the
previous index to be 0, not -1. A heartbeat thus committed the member's own entry, which Ratis then never replaces.

**Fix.** `RatisServer.appendEntries`, which every append passes, limits the commit index of such a request to the
entries that it contains.

**Test.** `FirstEntryConflictTest` failed 8 of 8 runs without the fix and passed 40 of 40 with it. Its first version
passed without the fix, because the leader's entries usually arrive before a heartbeat; it now sends the heartbeat.

**Cost.** One condition per append on a follower; not measured.
