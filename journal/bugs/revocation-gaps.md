# ACCESS-7, K34: a revoked or dropped token still worked

**Found by** independent testing of 0.2.0, in three forms.

| Symptom | Cause | Fix |
|---|---|---|
| A download of 14 MB completed when it was read 20 s after the revocation | The token was checked once, before the request's queue | It is checked again after the queue, before each write of 128 KiB, and once a second while a write is blocked |
| Without a quorum, the console accepted a root token that `root-token-ids` had dropped | The file was read only after the coordinator had answered | The file has its own timer, and is read before the coordinator is asked |
| With an old `root-token-ids` and lost coordinators, a revoked root token created an admin token, which outlasted the recovery | Only the coordinators knew the revocation | `token revoke` succeeds once every node has stored the id in its data directory. A node also stores the ids in the token list, and a gateway fetches those of each other node once |

| Rejected | Reason |
|---|---|
| Store each id that disappears from the file | A file that is read while it is being copied, or a wrong file that is corrected, would end the valid token for good |
| Nodes put their revocations back into a new coordinator | They would change a new cluster's catalog before its recovery |

**Limits.** Bytes that the socket has accepted still arrive, up to a few megabytes. A gateway with an old file *and* a new data directory, under new coordinators, accepts
the token until it reaches a node that knows the revocation; before that, nothing tells it from a gateway of a new cluster. A revocation from before this fix is stored when a node next reads the token list.

**Cost.** One empty file for each revoked root token, one call from a gateway to each node, and a second read of `root-token-ids` each second.

**Tests.** `TokenServiceTest.refusesARevokedRootTokenThatAnOldFileListsAfterTheCoordinatorsAreLost`, `noticesAChangedRootTokenFileWithoutACoordinator` and
`failsARootRevocationUntilEveryNodeHasDroppedTheId`; `HttpServerTest.closesABlockedResponseWhoseCheckFails`.
