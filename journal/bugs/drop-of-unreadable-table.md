# A table whose files were lost could not be dropped

## How it showed

An independent test of the operator's tools emptied the only storage node. `table drop` gave `DATA_UNAVAILABLE`, so the backup could not take the name.

## Cause

The command opened the table, which reads its latest manifest.

## Fix

`FoldlakeClient.dropTable` takes the table id from the catalog, and the command uses it. A rename, and a drop from Python, still need a readable table.

## Test

`ActionFailoverTest.dropsATableWhoseManifestIsUnavailable`.
