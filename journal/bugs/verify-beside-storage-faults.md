# `verify` misjudged or waited beside a storage fault

## Symptom

An independent test of storage found three bugs in the [check of every copy](slow-scrubbing.md). No release has them.

| Fault | Effect | Cause |
|---|---|---|
| 10% of the reads of the only replica gave `EIO` | Intact files were reported as lost | A holder answered `MISSING` for an I/O error |
| One disk of three stalled its reads | No result after 180 s, for 800 snapshots | Each range of 256 snapshots waited 60 s for that node again |
| One node of three was down during expiry | 14 of 138 calls gave `DATA_UNAVAILABLE` | The store threw before its caller checked whether the file was still retained |

## Fix

A holder answers `UNREADABLE` for an I/O error. The store returns the lost objects, the undecided ones and the nodes whose calls failed.
The table's verifier drops what has expired from both lists, and skips the failed nodes in later ranges. If a retained object is undecided, it asks
every holder again, and only then throws `DATA_UNAVAILABLE`.

Repair also takes an I/O error for a missing copy, but that only causes a fetch. With S3, a failed read of the local cache becomes a download.

## Alternatives and cost

Returning at the first intact copy would avoid the one remaining wait of 60 s, but `verify` would end before a slow disk had read its copies.

After one failed call, that run reads no further copies of the node while the others confirm every object.

## Tests

In `VerificationScenarioTest`: `reportsReadErrorsAsUnavailableAndNotAsLoss`, `waitsForAStalledDiskOnlyOnce` and `ignoresAnObjectThatExpiresWhileAHolderIsDown`.
