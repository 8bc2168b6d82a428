# A fork during a health check gave an unusable child (rest of LOSS-8)

An independent test of the clients forked after a commit on a slow link. About half of the children got `INVALID_ARGUMENT`.

**Cause.** A fork waits for the calls that have a deadline, but health checks were not declared as such. **Fix.** They are, with the other hints.
**Cost.** A fork can wait for 1 s.

**Test:** `test_forks_during_a_health_check`.
