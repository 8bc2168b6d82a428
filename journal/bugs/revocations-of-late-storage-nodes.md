# A revoked root token stayed valid if new storage nodes registered first

An independent test of the operator's tools lost all coordinators, and started new storage nodes before the former ones. With all nodes up, a revoked
root token then created a token that outlived `cluster recover`.

**Cause.** A gateway looked for the revocations of a lost cluster once, and that survey reached only the new nodes.

**Fix.** `RevocationImporter` looks again, within 2 s, whenever the placement map has other members. Doing so in each request was rejected, since a listing
during a fault would delay or refuse every request with a root token. The cost is one listing for each such change on a secured cluster.

**Still open.** While no former node runs, nothing tells the cluster from a new one, so no fix is possible. The README's known issues say so.

**Test:** `RecoveryGuardScenarioTest.importsTheRevocationsOfStorageNodesThatJoinLate`.
