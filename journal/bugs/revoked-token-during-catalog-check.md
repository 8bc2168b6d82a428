# A revoked token worked during the catalog check (ACCESS-1)

An independent test of storage found it. While coordinators started from old copies, a revoked admin token created new admin tokens.

## Cause

The token list was the one part of the catalog that the gate did not hold. The request passed its check, waited at the gate, and then ran.

## Fix

The gate holds the token list. That alone would lock the operator out, since `cluster status` and `cluster recover` are what end a failing check. Those
requests use a separate list, which a node never caches: it exists only once a check has failed, and comes from the latest catalog copy that the check could read.

## Cost and tests

On a secured cluster, `cluster remove` waits for the check. `RecoverySequenceScenarioTest.unconfirmedCoordinatorsDoNotListARevokedToken`, and
`CatalogCheckTest.administratorCanEndAFailingCheckButCreateNoToken`.
