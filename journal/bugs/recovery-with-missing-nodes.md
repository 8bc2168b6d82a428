# The first recovery fixes mishandled missing, emptied and new nodes

An independent test of those fixes found five cases, three of them caused by the fixes. The tests are in `MissingNodeRecoveryScenarioTest`.

| Case | Cause | Fix |
|---|---|---|
| `--allow-missing-nodes` gave up every table without a report, while the catalog's holders were down (new) | A cluster whose catalog was not read got the `complete` marker | It gets no marker, and the command refuses if that leaves it no table |
| A repeated creation still deleted the lost table while those holders were down | The guard looked only for catalog copies | A cluster's first table needs the lost catalogs that the nodes' records name |
| A second restart ended the refusal for two emptied nodes | An emptied node recorded the cluster id during the check | It records the id only once the catalog is confirmed |
| Nodes that had never restarted counted as emptied (new) | Their report was computed once, at their start | The report includes what was recorded since |
| New nodes in place of two lost ones did not end the wait of 30 s (new) | Only the old map's members counted as able to serve | Joining nodes count too |

One case stays, with K2: old coordinators, two emptied nodes, and no later object on any other node. The disks then equal those of a current
cluster that lost two disks with complete replication, which must start.

The cost: beside an unrecovered cluster with missing nodes, the first table waits for the recovery.
