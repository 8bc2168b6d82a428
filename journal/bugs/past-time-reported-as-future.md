# A past time was reported as future after a leader change

An independent test of the core once got `SNAPSHOT_NOT_FOUND` with "in the future" for a time 5 s in the past.

**Cause**, from reading: a new leader continues from the last stored cluster time until the nodes' clocks correct it, and the gateway believed that time alone.

**Fix.** A time is future only if the gateway's wall clock agrees. Otherwise the request waits, and can end with `TEMPORARILY_REFUSED`.
**Cost:** a gateway whose clock is ahead gives that retryable error for a future time.

**Test:** `ClockScenarioTest.reportsNoPastTimeAsFutureWhileTheClusterTimeLags` makes the cluster time lag by setting clocks. Simulated restarts did not show the bug.
