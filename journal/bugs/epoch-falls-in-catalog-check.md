# The catalog check let a table's epoch fall (LOSS-10)

An independent test of client histories found it: a second revert of the coordinators dropped three acknowledged commits.

## Cause

With one manifest after the head, the check published it and kept the old collection epoch. Later manifests then had a lower epoch than the head,
and the next search, which skips lower epochs, missed them.

## Fix

An epoch comes only from the coordinators, so an object with a later one proves that their state is old. The check then recovers every table, which
raises the epoch. Raising only the epoch would have fixed this case, but ignored the proof for the other tables.

## Cost and test

None. `RecoverySequenceScenarioTest.epochDoesNotFallWhenOneManifestIsRestored`.
