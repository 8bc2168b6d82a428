# A revoked root token worked again after all coordinators were lost

A root token was valid unless the coordinators held its revocation. Three earlier fixes imported the revocations of a lost cluster sooner and more often
([1](revoked-root-token-before-recovery.md), [2](revoked-root-token-reads-status.md), [3](revocations-of-late-storage-nodes.md)). None could help while no former storage node ran.

| Option | Result |
|---|---|
| Each node stores the revocations that it has seen | Not built. New machines with the same credentials know none |
| A new token key with each recovery | Not built. The token is used before the recovery |
| The credentials list the valid root token ids | Chosen. It deleted `RevocationImporter`, half of `NewClusterGuard` and the hooks in `TokenService` |

`token revoke` of a listed root id is refused, since its success would promise what the coordinators cannot keep. Once the gateway no longer lists the id, the command still
stores a record. Without it, a node that was down while the file was distributed would accept the token, which 0.1.0 did not.

**Cost.** Revoking a root token takes one file on each node, and so does the upgrade. A gateway reads that file once a second.

**Limit.** A node that kept the old file accepts the token between the loss of all coordinators and `cluster recover`.

**Tests:** `TokenServiceTest.refusesARevokedRootTokenAfterTheCoordinatorsAreLost`, `CatalogCheckTest.newClusterRefusesARootTokenThatTheLostOneRevoked`.
