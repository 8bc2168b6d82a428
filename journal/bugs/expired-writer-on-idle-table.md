# LOSS-30: an idle table discarded the commit of a writer that started again

**Found by** independent testing of 0.2.0. After `writer_retention`, a writer started again at sequence 1, as documented, with the same rows as a month before.
It got `duplicate`, so a sum lacked the commit. With other rows it got `SEQUENCE_REUSED`. Both lasted until another writer committed.

**Cause.** A writer's history expired by the timestamp of the head, which does not advance on an idle table.

**Fix.** For sequence 1, the committer uses the cluster time (`CommitGroup.forgetExpiredWriter`). The new snapshot is at least that late, so it has none of the former commits.

Using the cluster time for every sequence was rejected. `describe_writer` reads the head, so a writer that continues from its answer would get `SEQUENCE_GAP` where it works today.

**Test:** `SequenceScenarioTest.writerStartsAgainAfterItsRetentionOnAnOtherwiseIdleTable`.
