# An idle timeout reordered a key's changes in a DataStream job

An independent test of the connectors found this regression of the fix of WRONG-12: a copy through `toChangelogStream` and a `map` had 67 of 100 rows.

**Cause.** That fix set the source's parallelism to 1. The user's operator kept the default, so Flink distributed the rows round-robin.

**Fix.** The source keeps its parallelism. The enumerator collects all splits, also those of a savepoint, for subtask 0, and the others stay idle.

| Rejected | Why |
|---|---|
| An exchange by key after the source | The query need not read the key, and the operator ids of savepoints would change |
| Finishing the other subtasks | Their last watermark could end event time while subtask 0 is idle |

**Cost:** idle subtasks take slots. **Test:** `FlinkChangeOrderTest.keepsOrderInDataStreamWithIdleTimeoutAcrossRescaling`.
