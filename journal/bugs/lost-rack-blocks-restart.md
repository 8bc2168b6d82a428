# A restart without one rack served no table (STOP-6)

Independent tests of operations and storage found it. The catalog check counted missing nodes, and the two nodes of a needed failure domain never
leave the placement map.

A put is acknowledged by a majority of failure domains, so `StorageQuorum` now counts those, for each generation of the map. With fewer domains than
replicas each node is a domain, as for puts. The check does not wait for one lost rack at all, and neither does `cluster recover`. It costs nothing.

Test: `RecoverySequenceScenarioTest.restartWithoutOneFailureDomainServesTablesAtOnce`.
