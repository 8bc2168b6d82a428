# A table that is created before a recovery accepts the lost table's positions

An independent test of recovery lost the coordinators and created a table of a lost table's name before `cluster recover`. It accepted a position of the lost
table that had no table id. After its drop and the recovery, the lost table accepted the dropped one's.

**Cause.** The new coordinators learned the lost names only from the recovery, and an imported table ignored the names that they had dropped meanwhile.

**Fix.** A name has one history across clusters. A creation or a rename first reads that name in the lost catalogs, and an imported table takes the bound
that its name has in the new cluster. The search for the same mistake found the rename, and names that the lost cluster had dropped.

**Rejected.** Recording every lost name as dropped would make each recovered table refuse its own positions. For the same reason, a table without
commits now leaves no bound, and a failed recovery records a name only once it gives the table up. Refusing the creation would stop a restore from a backup.
A second test found that an empty table could then keep the name through the recovery, and leave no bound. The recovery now records each name that a table leaves.

**Cost.** While a lost cluster is unrecovered, a rename reads its catalog. If both tables had commits, each needs the table id in all its positions.

**Test:** `LostNameScenarioTest`.
