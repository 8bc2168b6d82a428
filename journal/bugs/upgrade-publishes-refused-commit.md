# The first start after an upgrade published a refused commit

An independent test of upgrades found it on a real build of d315750, which refused a commit whose manifest put had an unknown outcome. The catalog check
publishes any manifest after the head.

If the store has only catalog copies of format version 1, the check now raises the table's term instead, which excludes that manifest for good. `cluster recover`
has no head to compare with, and can still publish such a commit if the coordinators are lost before the first start of this release.

The check had the same mistake for a manifest that precedes a resolved time (WRONG-1), which is now excluded too. Neither costs anything.

Tests in `RecoveryGuardScenarioTest`: `publishesNoManifestThatFormatVersionOneLeft`, `publishesNoManifestBeforeATimeThatWasResolved`.
