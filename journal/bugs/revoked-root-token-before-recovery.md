# A revoked root token worked until the recovery

An independent test of the operator's tools found it. A root token is valid unless its revocation is recorded, and new coordinators have no record. The
revoked token could issue tokens that outlived `cluster recover`.

Deleting such tokens in the recovery would have left its other requests. A gateway now imports the lost cluster's revocations before it first accepts a
root token in a cluster without tables or tokens. While they cannot be read, that token admits only to the status and the recovery.

The cost is one survey of the storage nodes for each gateway of a new cluster. Test: `CatalogCheckTest.newClusterRefusesARootTokenThatTheLostOneRevoked`.
