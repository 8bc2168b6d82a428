package io.foldlake.faulttests.blackbox;

import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The values that updates inherit in an added column which their commit's schema lacks. */
final class InheritanceModel implements TableModel.UpdateListener {
  private final Map<Long, IntSummaryStatistics> omittedNumbersByCommitId;
  private final Map<Long, Origin> originByVersion = new HashMap<>();

  /** What the first read has shown of each {@code uncertainVersion}. All others must agree. */
  private final Map<Long, Boolean> isClearedByVersion = new HashMap<>();

  /**
   * The version that wrote an inherited column.
   *
   * @param uncertainVersion the last later version whose commit had attempts both with and without
   *     the column in their schema, so that the history does not tell whether it stored a null
   */
  private record Origin(long version, long uncertainVersion) {
    int getColumnNumber() {
      return SchemaClient.getWrittenColumnNumber(version);
    }
  }

  InheritanceModel(List<Event.ColumnOmitted> attempts) {
    omittedNumbersByCommitId =
        attempts.stream()
            .collect(
                Collectors.groupingBy(
                    Event.ColumnOmitted::commitId,
                    Collectors.summarizingInt(Event.ColumnOmitted::columnNumber)));
  }

  @Override
  public void recordUpdate(long oldVersion, long newVersion) {
    Origin origin =
        originByVersion.getOrDefault(oldVersion, new Origin(oldVersion, Traffic.ABSENT));
    IntSummaryStatistics omitted = omittedNumbersByCommitId.get(Traffic.getCommitId(newVersion));
    int writtenNumber = SchemaClient.getWrittenColumnNumber(newVersion);
    int minKnownNumber = omitted == null ? writtenNumber : omitted.getMin();
    int maxKnownNumber = omitted == null ? writtenNumber : omitted.getMax();
    if (minKnownNumber < origin.getColumnNumber()) {
      originByVersion.put(
          newVersion,
          new Origin(
              origin.version,
              maxKnownNumber >= origin.getColumnNumber() ? newVersion : origin.uncertainVersion));
    }
  }

  /** Returns whether {@code read}, whose version is applied, has the right value. */
  boolean isExpected(Event.InheritedValue read) {
    Origin origin = originByVersion.get(read.version());
    if (origin == null || origin.getColumnNumber() != read.columnNumber()) {
      return read.value() == null;
    }
    boolean isCleared =
        origin.uncertainVersion != Traffic.ABSENT
            && isClearedByVersion.computeIfAbsent(
                origin.uncertainVersion, _ -> read.value() == null);
    return read.value() == null
        ? isCleared
        : !isCleared
            && read.value() == SchemaClient.computeValue(read.columnNumber(), origin.version);
  }
}
