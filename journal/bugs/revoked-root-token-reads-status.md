# A revoked root token read the status of a new cluster

An independent test of the operator's tools revoked a root token and deleted the coordinators' directories. The token then read the status, the metrics
and the console, until another request imported the revocations.

**Cause.** These requests must work on a broken cluster, and so skipped the import.

**Fix.** They run it whenever the node has a leader and a placement map. Requiring it was rejected: the operator would lose the status just when the
revocations are unreadable. **Cost:** on a cluster without tables, a root token's status request lists the catalog copies.

**Open.** A second test used the token in the seconds before the first placement map. No node can then tell it from a valid one, which must read the status
of a cluster that lacks storage nodes. Expected failure: `refusesTheStatusWhileRevocationsAreUnreadable`.

**Test:** `TokenServiceTest.refusesTheStatusToARootTokenThatLostCoordinatorsRevoked`.
