package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.verification.ChangelogAudit;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.KeyHistory;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.MergeRule;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one driver observed, or all of them together.
 *
 * @param changeCounts acknowledged changes by second; the last element is the time after the run
 * @param gapMicros by second, the longest time between two acknowledgements of one writer
 * @param lastKnownSnapshotIds see {@link ChangeWriter.Statistics#getLastKnownSnapshotIds}
 * @param readers the position of every subtask
 * @param audits the findings of the subtasks of reader 0
 * @param catchUpSeconds for each driver with paused subtasks, the second at which all of them had
 *     reached the latest commit, or NaN
 * @param isComplete whether every request was answered and every reader reached the last snapshot
 * @param finalRows the summary of the table after the last change, or null if its scan failed
 * @param cpuSeconds the driver's own CPU time during the measurement
 * @param clientCpuSeconds the part of that in the client library
 * @param clockDriftMicros how far the driver's clock moved against driver 0's during the run
 */
record DriverResult(
    long[] changeCounts,
    long[] gapMicros,
    LatencySeries commitLatencies,
    LatencySeries deliveryLatencies,
    LatencySeries sideDeliveryLatencies,
    LatencySeries lookupLatencies,
    LatencySeries batchLatencies,
    List<Analysts.Scan> scans,
    List<KeyEvent> sampledWrites,
    Map<Long, Long> lastKnownSnapshotIds,
    List<KeyEvent> sampledLookups,
    List<StreamReader.Position> readers,
    List<ChangelogAudit.Findings> audits,
    List<Double> catchUpSeconds,
    boolean isComplete,
    @Nullable RowSummary finalRows,
    double cpuSeconds,
    double clientCpuSeconds,
    long clockDriftMicros,
    List<String> violations) {

  static DriverResult mergeResults(List<DriverResult> parts) {
    long[] changeCounts = new long[parts.getFirst().changeCounts.length];
    long[] gapMicros = new long[changeCounts.length];
    Arrays.setAll(
        changeCounts, second -> parts.stream().mapToLong(part -> part.changeCounts[second]).sum());
    Arrays.setAll(
        gapMicros,
        second -> parts.stream().mapToLong(part -> part.gapMicros[second]).max().orElseThrow());
    List<RowSummary> finalRows =
        parts.stream().map(DriverResult::finalRows).filter(Objects::nonNull).toList();
    return new DriverResult(
        changeCounts,
        gapMicros,
        mergeLatencies(parts, DriverResult::commitLatencies),
        mergeLatencies(parts, DriverResult::deliveryLatencies),
        mergeLatencies(parts, DriverResult::sideDeliveryLatencies),
        mergeLatencies(parts, DriverResult::lookupLatencies),
        mergeLatencies(parts, DriverResult::batchLatencies),
        concatenateLists(parts, DriverResult::scans),
        concatenateLists(parts, DriverResult::sampledWrites),
        parts.stream()
            .flatMap(part -> part.lastKnownSnapshotIds.entrySet().stream())
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min)),
        concatenateLists(parts, DriverResult::sampledLookups),
        concatenateLists(parts, DriverResult::readers),
        concatenateLists(parts, DriverResult::audits),
        concatenateLists(parts, DriverResult::catchUpSeconds),
        parts.stream().allMatch(DriverResult::isComplete),
        finalRows.size() == parts.size() ? RowSummary.mergeSummaries(finalRows) : null,
        parts.stream().mapToDouble(DriverResult::cpuSeconds).sum(),
        parts.stream().mapToDouble(DriverResult::clientCpuSeconds).sum(),
        parts.stream().mapToLong(part -> Math.abs(part.clockDriftMicros)).max().orElseThrow(),
        concatenateLists(parts, DriverResult::violations));
  }

  /**
   * Compares what readers, lookups and scans returned with each other and with the acknowledged
   * writes. An incomplete run is checked as far as its readers came.
   */
  List<String> findWrongAnswers(RowSummary base, Projection scanProjection, MergeRule mergeRule) {
    ChangelogAudit.Findings audit = ChangelogAudit.Findings.mergeFindings(audits);
    Violations found = new Violations();
    long endSnapshotId = isComplete ? Long.MAX_VALUE : audit.getFinishedSnapshotId();
    if (isComplete && finalRows != null) {
      readers.stream()
          .collect(Collectors.groupingBy(StreamReader.Position::readerIndex))
          .forEach((readerIndex, subtasks) ->
              found.checkEqual(
                  "The fold of reader_index=%d differs from the final snapshot"
                      .formatted(readerIndex),
                  finalRows.getDigest(subtasks.getFirst().projection()),
                  subtasks.stream()
                      .map(StreamReader.Position::fold)
                      .reduce(Digest.EMPTY, Digest::addDigest)));
    }
    for (Analysts.Scan scan : scans) {
      if (scan.snapshotId() <= endSnapshotId) {
        Digest changes = audit.scanChanges().get(scan.snapshotId());
        found.checkEqual(
            "A scan of snapshot_id=%d differs from the fold".formatted(scan.snapshotId()),
            changes == null ? null : base.getDigest(scanProjection).addDigest(changes),
            scan.digest());
      }
    }
    KeyHistory history =
        new KeyHistory(
            base.sampledVersions(), sampledWrites, lastKnownSnapshotIds, mergeRule, found);
    history.checkChangelog(audit.events(), endSnapshotId);
    history.checkLookups(sampledLookups);
    if (finalRows != null) {
      history.checkFinalVersions(finalRows.sampledVersions());
    }
    return Stream.concat(violations.stream(), found.getMessages().stream()).toList();
  }

  private static LatencySeries mergeLatencies(
      List<DriverResult> parts, Function<DriverResult, LatencySeries> getSeries) {
    return LatencySeries.mergeSeries(parts.stream().map(getSeries).toList());
  }

  private static <T> List<T> concatenateLists(
      List<DriverResult> parts, Function<DriverResult, List<T>> getList) {
    return parts.stream().flatMap(part -> getList.apply(part).stream()).toList();
  }
}
