# ACCESS-8, K36, K82: any `read` token moved a consumer without an owner

**Found by** independent testing of 0.2.0. After a cluster got credentials, a dashboard's token moved the consumer `billing`. The job read 2 of 10 changes,
and its next save got `PERMISSION_DENIED`. An administrator's move locked the job out in the same way (K82).

**Cause.** The first updater of a consumer without an owner became its owner.

**Fix.** Such a consumer counts as owned by the token name that equals its own name. Any other token needs `admin`, and its change assigns no owner.
The refusal names the command that assigns one, `consumer set --owner`, which keeps the position. Before, only a raw Flight action could do that.
`Requester.protectsUnownedConsumers` is false in older log entries, which replay as before (log entry version 6).

| Rejected | Reason |
|---|---|
| Require `admin` for every consumer without an owner | Each job would stop when a cluster gets credentials, also one whose token has the consumer's name |
| The same rule for pins | A pin without an owner is at most an hour old, Flink generates its name, and its loss gives an explicit error |

**Cost.** A job whose token has another name than its consumer is refused until an administrator assigns the consumer.

**Tests.** `TableRecordTest.refusesForeignChangesOfAConsumerWithoutOwner`, `acceptsJobAfterAdministratorMovedConsumerWithoutOwner` (formerly expected to fail)
and `replaysTheFirstOwnerOfFormatVersion5`.
