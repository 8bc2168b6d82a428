# The merge of a compiled plan changes its uid when the plan is loaded from JSON

## Symptom

CI found it: `discardsStoredRowsOfRemovedStatement` lost key 4 in one run. A job that was started with `compilePlan().execute()` could not always
be restored from the JSON of that plan. With `ignore-unclaimed-state` it lost the merge's state, and then keys that two statements share.

## Cause

The merge took its uid from the sink that the planner added last, and the active writer was the first among equals. A plan in memory has its sinks
in statement order. `JsonPlanGraph.convertToExecNodeGraph` collects them from a `HashMap` of node ids, so sinks 14, 16 and 18 are loaded as 16, 18, 14.
Node ids come from a counter of the JVM, so the failure depended on the plans of earlier tests, and not on load.

## Fix

`StatementSink` sorts the sinks by node id, and takes the merge's uids from the last. Plans without uids keep their order.

## Failed attempt

The first hypothesis was that two sources shared one consumer, so that the test stopped the job early. The plan has one source for each table,
and the test passed with that source delayed by 6 s. The test's wait is unchanged.

## Cost

A savepoint with merge state that an earlier commit wrote from a JSON plan whose last sink was not loaded last has another uid, so Flink refuses it. Commit d310476 has no merge state.

## Test

`FlinkStatementMergeTest.restoresCompiledPlanFromItsJson` and `discardsStoredRowsOfRemovedStatement` compile plans until the ids have the required order.
Without the fix, the reordered case of the second has exactly the rows of the CI failure.
