# A node without the storage role stayed in the placement map

An independent test of the operator's tools found it. Two nodes restarted without the `storage` role, and `cluster recover` later counted them as missing.

The planner waited for their repair reports, which such a node never sends, so the old generation stayed for good. It now treats the node as lost,
like a removed one. That costs nothing.

Test: `PlacementPlannerTest.removesNodeThatRestartsWithoutTheStorageRole`.
