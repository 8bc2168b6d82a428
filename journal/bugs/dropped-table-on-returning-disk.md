# K24: a dropped table's objects stayed on a returning disk

**Found by** the project's own records. In the simulation, repair even copied an old disk's objects of a dropped table to the other nodes again.

**Cause.** The coordinator forgets a drop ten minutes after its last object is deleted, and nothing listed that table again.

**Fix.** Every 5 minutes, the first worker asks the storage nodes for their namespaces, and deletes those among the catalog's retired table ids.
Absence from the catalog is no evidence of a drop: such a table can await a recovery.

**Cost and limits.** One call to each storage node and one read of the catalog in that time. The catalog has the last 100,000 ids, and none of the drops that
d310476 finished, so those objects stay.

**Test.** `RetiredTableScenarioTest`.
