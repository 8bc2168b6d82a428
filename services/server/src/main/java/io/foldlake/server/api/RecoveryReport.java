package io.foldlake.server.api;

import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a recovery for one table.
 *
 * @param error why the table was not recovered, in which case the numbers are 0
 * @param catalogTimeMillis when its tags and consumers were copied
 * @param notes what was left out or has changed
 */
public record RecoveryReport(
    String tableName,
    @Nullable String error,
    long catalogTimeMillis,
    long snapshotId,
    long snapshotTimeMillis,
    long snapshotFloor,
    long changelogFloor,
    List<String> notes) {
  public RecoveryReport addNote(String note) {
    return new RecoveryReport(
        tableName,
        error,
        catalogTimeMillis,
        snapshotId,
        snapshotTimeMillis,
        snapshotFloor,
        changelogFloor,
        Stream.concat(notes.stream(), Stream.of(note)).toList());
  }

  public static RecoveryReport createFailure(
      String tableName, FoldlakeException cause, long timeMillis) {
    return new RecoveryReport(tableName, cause.getMessage(), timeMillis, 0, 0, 0, 0, List.of());
  }
}
