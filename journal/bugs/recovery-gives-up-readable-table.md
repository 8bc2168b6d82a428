# A recovery gave up a table for one lost manifest (rest of LOSS-12)

An independent test of the operator's tools damaged all copies of the last of 11 manifests, and lost the coordinators. `cluster recover
--allow-missing-nodes` gave the table up, although ten snapshots and a tag were intact.

**Cause.** The search for a readable head ended at the head of the catalog copy. The test of LOSS-12 always had an older copy, but after 10 s without a
commit the copy names the last manifest.

**Fix.** The search continues through all earlier manifests. Tags and consumers after the head that it finds are removed and reported: a consumer that
stayed would skip the snapshots whose ids are issued again. A damaged manifest in the history now raises the floors and no longer fails the table.

**Cost.** Such a recovery reads every manifest of the table. **Test:** `acceptedLossOfTheCopiedHeadKeepsTheCommitsBeforeIt`.
