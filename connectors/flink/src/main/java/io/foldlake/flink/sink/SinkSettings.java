package io.foldlake.flink.sink;

import io.foldlake.flink.TableReference;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.table.types.logical.RowType;

/**
 * What the planner decided for one sink.
 *
 * @param planId random, which tells apart the sinks of a job and the jobs of a fixed job id
 * @param fieldIndexes the fields of {@code rowType} that are written
 * @param versionFieldIndex the field that is the table's version column, or -1
 * @param isOrderedByVersion whether a delete is an event with a version, and not a retraction
 * @param needsRestoredState whether a new job would drop its deletes of the table's existing rows
 * @param hasDisjointKeys whether no other statement of the job writes the keys of this one
 */
record SinkSettings(
    TableReference table,
    String planId,
    RowType rowType,
    int[] fieldIndexes,
    List<String> primaryKey,
    int versionFieldIndex,
    boolean isReplayAllowed,
    boolean isOrderedByVersion,
    boolean needsRestoredState,
    boolean hasDisjointKeys)
    implements Serializable {

  /** Returns the written columns outside the primary key. */
  List<String> listValueColumns() {
    return Arrays.stream(fieldIndexes)
        .mapToObj(rowType.getFieldNames()::get)
        .filter(column -> !primaryKey.contains(column))
        .toList();
  }
}
