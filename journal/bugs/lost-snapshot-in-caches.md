# A running gateway served a lost snapshot (WRONG-25)

An independent test of recovery found it. After an accepted loss had issued a snapshot id again, gateways that had not restarted streamed the lost
snapshot's changes.

## Cause and fix

Several caches have a snapshot id in their key, and a gateway's known head never falls. Changing only the key that the report named would have left
the others. A recovery raises a table's term by a million, so the term tells how often that happened. When that count rises, a node replaces
everything that it holds of the table, and the gateway's shared cache has the count in its key.

## Cost and test

The caches of a recovered table start cold, and a request to an owner reads the table's term from the cluster view.
`RecoverySequenceScenarioTest.runningNodeForgetsALostSnapshotWhoseIdIsIssuedAgain`.
