# A second recovery deleted a live table's files (LOSS-3)

An independent test of recovery found it. Two storage nodes returned with stale catalog copies from around a rename, the status asked for
`cluster recover`, and that deleted the renamed table's files.

## Cause

Two copies with one table name were taken for a drop, and the recovery deleted the files of dropped ids without asking whether the cluster served them.

## Fix

Any of three changes prevents it:

- The copies of a cluster that was recovered completely no longer count (see recovery-restores-dropped-table.md).
- A drop is concluded only where it is certain. A rename leaves a mark on the former name that each later table of that name inherits. Without the
  mark, the earlier table was dropped. With it, a whole copy is lost, and the earlier table is kept as `recovered_<table id>`. The catalog check
  shared the inference.
- A recovery deletes no file of a table that the cluster serves.

Never concluding a drop was rejected: a drop with an unknown outcome, followed by a new table of that name, would bring the dropped table back.

## Cost and tests

None. `RecoverySequenceScenarioTest`: `keepsARenamedTableWhoseRenameIsLost`, `staleCatalogOfARecoveredClusterChangesNothing`.
