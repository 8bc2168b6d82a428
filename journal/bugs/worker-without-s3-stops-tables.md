# STOP-49: one worker without S3 stops its tables' commits, and the status does not show it

**State:** OPEN. No fix has been attempted.

**Found by** independent testing of the operator's tools of 0.2.0.

**Symptom.** One worker of three gets 503 from S3, while the others work. In two runs, 1 and 5 of 10 tables took no commit in the 90 s observed, and its `/ready` stayed 200.
A new node whose puts are refused has `/ready` 503, but became the committer of 2 and 4 of 10 new tables, which took no commit. The status of a healthy gateway names no cause.
With that worker stopped, all tables commit. No data is lost.

**Cause** (from reading). `CommitterChoice` needs only a heartbeat, and a committer keeps its table after any number of `WriteFailed`. `PeerMonitor.isCutFromStorage` probes only storage nodes.
A node registers before `StoreIdentityCheck` ends.

**Fix left to try.** Report an unconfirmed or failing store in the heartbeat, treat that node as unavailable while another worker's store works, and add a problem code. That changes a node-to-node message.

**Test.** `KnownIssueScenarioTest.commitsWhileTheStoreRefusesOnlyTheCommitter`, expected to fail. It refuses the puts of one node in the simulation, and checks neither the status nor a new node.
