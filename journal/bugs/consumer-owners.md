# ACCESS-2, K26: any reader could move or delete a consumer

**Found by** an independent test of recovery and access. A second `read` token moved the consumer `billing`, and its job read key 4 where it
expected 1 to 4. After a deletion, the job got `SNAPSHOT_EXPIRED`. Pins had the same hole.

**Cause.** The gateway checked only the right on the table.

**Fix.** A consumer or client pin stores the name of the token that created it. The coordinator compares it with the command's `Requester`, in
the same step as the change. `admin` on the table overrides the owner, and can assign a consumer to another name.

| Rejected | Reason |
|---|---|
| The token id as owner | A job would lose its consumer when its token is replaced, and after `cluster recover` |
| Requiring `write` | A follower must need only `read` |
| A namespace for each token | Stored consumers have none, and listings would become ambiguous |
| Owners of writer ids | They need `write`, with which a token can overwrite the job's rows anyway |

**Cost.** Jobs that shared a consumer between token names are refused. A consumer from an earlier release is unprotected until its next update.

**Open (K26).** A reader can renew a pin without limit, and so keep files until the disks are full. The expected failure bounds a pin by `consumer_max_lag`. That was not built, since any
bound breaks a released promise: a pin "can be renewed", and a Flink job relies on it for as long as its scan takes. A bound on one pin would not help either,
because a second name can pin the same snapshot. An operator ends the pins by revoking the token.

**Open.** An administrator who moves a consumer without an owner becomes its owner, and the job is refused until it is assigned. Keeping it without an owner was rejected, without being built:
a job with `admin` sends the same request, so its consumer would stay open to every reader, which can make it skip changes without an error.
Expected to fail: `TableRecordTest.acceptsJobAfterAdministratorMovedConsumerWithoutOwner`.

**Tests.** `AccessControlTest.letsOnlyItsTokenNameOrAnAdministratorChangeAConsumerOrPin`; expected to fail:
`UnboundedRetentionScenarioTest.limitsARenewedPinByConsumerMaxLag`.

The second open item is fixed in [consumer-without-owner](consumer-without-owner.md).
