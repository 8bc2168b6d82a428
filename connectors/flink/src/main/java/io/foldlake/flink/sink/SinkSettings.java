package io.foldlake.flink.sink;

import io.foldlake.flink.TableReference;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.apache.flink.table.types.logical.RowType;

/**
 * What the planner decided for one sink.
 *
 * @param planId random, which tells apart the sinks of a job and the jobs of a fixed job id
 * @param fieldIds the field id of each column of the table, by name
 * @param fieldIndexes the fields of {@code rowType} that are written
 * @param versionFieldIndex the field that is the table's version column, or -1
 * @param isOrderedByVersion whether a delete is an event with a version, and not a retraction
 * @param needsRestoredState whether a new job would drop its deletes of the table's existing rows
 * @param needsStatementMerge whether a retraction could remove the row of another statement
 */
record SinkSettings(
    TableReference table,
    String planId,
    RowType rowType,
    Map<String, Integer> fieldIds,
    int[] fieldIndexes,
    List<String> primaryKey,
    int versionFieldIndex,
    boolean isReplayAllowed,
    boolean isOrderedByVersion,
    boolean needsRestoredState,
    boolean needsStatementMerge)
    implements Serializable {}
