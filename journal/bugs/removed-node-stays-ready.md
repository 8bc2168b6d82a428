# STOP-50: a removed node that resumed was ready, and refused every commit

**Found by** independent testing of the operator's tools of 0.2.0.

**Symptom.** A paused node was removed, and resumed. It had `/ready` 200 and `connected`, and refused 30 of 30 commits of a stock client, in 2 of 2 runs. No status showed it.

**Cause.** The leader answers the heartbeats of an unregistered node, and both checks asked only for a recent answer.

**Fix.** `Membership.isConnectedWithin` also requires that the node is in its own view. `/ready`, the readiness metric and `check_health` use it, so load balancers and clients leave the node.

**Not chosen.** Registering again would undo the operator's removal. Exiting would do so too, under a supervisor that restarts the process.

**Cost.** None. The process keeps running until the operator stops it, and a client that knows only its address still has its commits refused.

**Test.** `RemovedNodeTest`, which failed without the fix.
