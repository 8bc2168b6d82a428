# `--allow-missing-nodes` deleted catalog copies that it could not read

An independent test of the operator's tools found it. S3 throttled the reads, the recovery took the copies for lost and deleted them, and every table was gone.

`DATA_UNAVAILABLE` covers both a failed request and a lost object. A recovery now gives up a catalog copy or a manifest only if the store confirms that it is
absent or damaged (`ObjectStore.isLost`). Any other failure is `TEMPORARILY_REFUSED`, and changes nothing. That also covers objects that repair has yet to
move, and the catalog check. It costs one listing after each failed read.

Test: `RecoveryGuardScenarioTest.givesUpNoIntactObjectWhoseReadFails`.
