# The union branches of a compiled plan change their uids when the plan is loaded from JSON

## Symptom

An independent test of the [fix of the merge's uid](flink-compiled-plan-order.md) found it. A plan has several sinks of one table, and one reads a union with a finished
`VALUES` branch. After `COMPILE AND EXECUTE PLAN` and a stop, `EXECUTE PLAN` of the same file failed with `StatementIndex has a predecessor not fully finished`
if the sinks' node ids were on both sides of a multiple of 16. No row was wrong. Commit d310476 restores such a plan.

## Cause

`StatementSink` copies the operators between a union and its sink into each branch, and numbers the copies' uids with `copyCount`. Each added sink repeats the merge
and advances that counter, so a uid depended on the number of sinks that Flink loaded after its own. An operator with a new uid counts as running.

## Fix

Each merge first sets the counters to the values that they have when the sinks are added in the order of their node ids.
The merge's other uids come from the sorted sinks and have no such counter.

## Rejected option

Restarting the counter at 0 is shorter. It would also change the uids of plans that load in statement order, and so refuse their savepoints of 9376b3e5 and later commits.

## Cost

Flink can refuse a savepoint with a finished branch that a commit after d310476 wrote from a JSON plan whose sinks were loaded in another order.

## Test

`FlinkStatementMergeTest.restoresFinishedUnionBranchFromPlanJson` compiles plans until the ids have the required order. Without the fix, its reordered case fails with the error above.
