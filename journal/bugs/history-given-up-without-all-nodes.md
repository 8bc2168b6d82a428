# A recovery gave up history whose last copy was on a missing node

Simulation seed 4300458 with `-Dconditional=true` found this on ae3900c7: a consumer got `SNAPSHOT_EXPIRED` for changes that it had not read.

1. Some files were acknowledged with two copies, and one of their holders then returned with an old disk.
2. Before repair had copied them again, all coordinators started from old copies, and the other holder was paused.
3. The two nodes that answered were a quorum, so the recovery took the unlisted files for expired ones. It raised the snapshot floor from 14 to 33 and the changelog floor from 0 to 17.
4. The paused node returned, and the collection of orphans deleted the files.

The code is the same in 0.1.0. The head was not affected.

Expiry stores its floors before it deletes. A file above the stored floors that is not listed has therefore lost a copy, and any missing node can have another.
The rule now: a recovery raises a floor or drops a tag only if every storage node has answered, or the operator accepts the loss.

A latest manifest in the same state leaves no such evidence, since nothing else names it. That case is in the boundary of the fault model.
