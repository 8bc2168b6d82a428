# ACCESS-5: a revoked token's streams ran for 17.9 s

**Found by** an independent stress test, on a gateway whose coordinators were paused. The limit is 15 s.

**Cause.** Open calls were checked only after a read of the token list, which blocks for seconds without a coordinator.

**Fix.** A timer of its own checks them when the list reaches its maximum age. It has no cost to speak of.

**Test.** `TokenServiceTest.notifiesListenersWhenTheListExpiresWithoutWaitingForARead`.
