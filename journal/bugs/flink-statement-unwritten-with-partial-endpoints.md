# One of three statements wrote nothing if their endpoints overlapped in part

An independent test of [the fix for other connection options](flink-statements-with-other-connection-options.md) declared one table with the
endpoints `g1,g2`, `g1` and `g2`. The second statement's rows never arrived, and the job reported no error. No release had this bug.

**Cause.** That fix merged the statements that share an endpoint with the newest one, which is not transitive. The third statement's merge
replaced the input of the first writer, and omitted the second statement, whose own writer was already disabled.

**Fix.** The table id and the written columns alone select the statements, which is an equivalence. A copy of a cluster's disks keeps table ids, and a merge
would leave it unwritten. So one declaration must share an endpoint with all others, or the plan is refused. Separate writers were rejected, since they lose a shared key.

**Cost.** Such a plan needs a common endpoint or `sink.disjoint-keys`. The planner adds sinks one by one, so the order `g1`, `g2`, `g1,g2` is refused too.

**Tests:** `FlinkStatementMergeTest.writesAllStatementsThatShareAnEndpointWithOneDeclaration` and `refusesUpdatingStatementsWithoutACommonEndpoint`.
