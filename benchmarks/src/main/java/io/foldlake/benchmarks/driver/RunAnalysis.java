package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.faults.FaultSchedule;
import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.metrics.ServerCounters;
import io.foldlake.benchmarks.verification.CompactionDebt;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.ClusterDescription;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Turns the observations of a run into its report and its time series. */
final class RunAnalysis {
  private static final long MAX_DELIVERY_MICROS = 2_000_000;

  private final Workload workload;
  private final Schedule schedule;
  private final DriverResult result;
  private final ClusterMonitor monitor;
  private final List<FaultSchedule.Period> faultPeriods;
  private final int start;
  private final int end;
  private final ServerCounters counters;

  RunAnalysis(
      Workload workload,
      DriverResult result,
      ClusterMonitor monitor,
      List<FaultSchedule.Period> faultPeriods) {
    this.faultPeriods = faultPeriods;
    this.workload = workload;
    this.result = result;
    this.monitor = monitor;
    schedule = workload.schedule();
    start = schedule.warmupSeconds();
    end = schedule.getEndSecond();
    counters = monitor.getCounters(start, end);
  }

  Report createReport(
      ClusterDescription cluster,
      int driverCount,
      double preloadSeconds,
      List<String> wrongAnswers) {
    Report report = Report.createReport();
    report.putValue("profile", workload.profile());
    report.putValue("merge_rule", workload.traffic().mergeRule().getOptionValue());
    report.putValue("seed", workload.traffic().seed());
    report.putValue("rows", workload.traffic().rowCount());
    report.putValue("buckets", workload.bucketCount());
    report.putValue("nodes", cluster.nodes().size());
    report.putValue("replicas", cluster.replicaCount());
    report.putValue("drivers", driverCount);
    report.putValue("writers", workload.writerCount());
    report.putValue(
        "readers",
        result.readers().stream().map(StreamReader.Position::readerIndex).distinct().count());
    report.putValue("reader_subtasks", result.readers().size());
    report.putValue("side_tables", workload.sideTableCount());
    report.putValue("duration_seconds", schedule.durationSeconds());
    report.putNumber("preload_seconds", preloadSeconds);
    report.putNumber(
        "preload_rows_per_second", (double) workload.traffic().rowCount() / preloadSeconds);
    addThroughput(report);
    addDelivery(report, "delivery", result.deliveryLatencies());
    if (workload.sideTableCount() > 0) {
      addDelivery(report, "side_delivery", result.sideDeliveryLatencies());
    }
    report.putLatencies("commit", result.commitLatencies().sumSeconds(start, end));
    report.putNumber("max_commit_gap_ms", computeMaxGapMillis(start, result.gapMicros().length));
    faultPeriods.forEach(period -> addFaultPeriod(report, period));
    addAnalysts(report);
    // By that second the reader has read every change since the start.
    double catchUpSecond = result.catchUpSeconds().stream().reduce(Math::max).orElse(Double.NaN);
    double catchUpSeconds = catchUpSecond - workload.readers().pauseSeconds();
    report.putNumber("catch_up_seconds", catchUpSeconds);
    report.putNumber("catch_up_rate_ratio", catchUpSecond / catchUpSeconds);
    addStorage(report);
    report.putNumber(
        "clock_drift_ms",
        driverCount == 1 ? Double.NaN : (double) result.clockDriftMicros() / 1000);
    Map<String, Long> increases = new TreeMap<>();
    counters.increases().forEach((name, increase) -> increases.put(name, Math.round(increase)));
    report.putValue("server_counters", increases);
    addVerification(report, wrongAnswers);
    return report;
  }

  private double computeMaxGapMillis(int startSecond, int endSecond) {
    return (double) Arrays.stream(result.gapMicros(), startSecond, endSecond).max().orElseThrow()
        / 1000;
  }

  private void addFaultPeriod(Report report, FaultSchedule.Period period) {
    String prefix = period.name();
    int startSecond = period.startSecond();
    int endSecond = period.endSecond();
    LatencySeries deliveries = result.deliveryLatencies();
    report.putValue(prefix + "_node", period.node());
    report.putLatencies(prefix + "_delivery", deliveries.sumSeconds(startSecond, endSecond));
    report.putValue(
        prefix + "_late_seconds",
        IntStream.range(startSecond, endSecond)
            .filter(second ->
                deliveries.sumSeconds(second, second + 1).getMaxValue() > MAX_DELIVERY_MICROS)
            .count());
    report.putNumber(prefix + "_max_commit_gap_ms", computeMaxGapMillis(startSecond, endSecond));
    report.putPercentile(
        prefix + "_lookup_max_ms",
        result.lookupLatencies().sumSeconds(startSecond, endSecond),
        100);
  }

  /** Minutes count from the first commit, so they include the warm-up. */
  private void addDelivery(Report report, String prefix, LatencySeries latencies) {
    report.putLatencies(prefix, latencies.sumSeconds(start, end));
    report.putPercentile(prefix + "_max_ms_with_warmup", latencies.sumSeconds(0, end), 100);
    Report percentiles = Report.createReport();
    Report maxima = Report.createReport();
    for (int second = 0; second < end; second += 60) {
      Histogram histogram = latencies.sumSeconds(second, Math.min(second + 60, end));
      String minute = Integer.toString(second / 60 + 1);
      percentiles.putPercentile(minute, histogram, 99);
      maxima.putPercentile(minute, histogram, 100);
    }
    report.putValue(prefix + "_p99_ms_by_minute", percentiles.fields());
    report.putValue(prefix + "_max_ms_by_minute", maxima.fields());
  }

  private void addThroughput(Report report) {
    double changeCount = countChanges(start, end);
    double cpuSeconds = monitor.cpuSeconds.getIncrease(start, end);
    report.putValue("offered_changes_per_second", workload.traffic().changesPerSecond());
    report.putNumber("changes_per_second", changeCount / schedule.durationSeconds());
    report.putNumber("changes_per_cpu_second", changeCount / cpuSeconds);
    report.putNumber("server_cores", cpuSeconds / schedule.durationSeconds());
    report.putNumber("driver_cores", result.cpuSeconds() / schedule.durationSeconds());
    report.putNumber("driver_cpu_us_per_change", result.cpuSeconds() * 1e6 / changeCount);
    report.putNumber("client_cpu_us_per_change", result.clientCpuSeconds() * 1e6 / changeCount);
    report.putNumber(
        "snapshots_per_second",
        monitor.snapshotId.getIncrease(start, end) / schedule.durationSeconds());
    counters.addSnapshotCosts(report, cpuSeconds);
    if (schedule.phaseSeconds() == 0) {
      return;
    }
    double[] phaseCores = new double[4];
    Arrays.setAll(
        phaseCores,
        phase ->
            monitor.cpuSeconds.getIncrease(
                    schedule.getPhaseStartSecond(phase), schedule.getPhaseStartSecond(phase + 1))
                / schedule.phaseSeconds());
    double firstDifference = phaseCores[1] - phaseCores[0];
    double secondDifference = phaseCores[2] - phaseCores[3];
    double analystCores = (firstDifference + secondDifference) / 2;
    report.putNumber("analyst_cores", analystCores);
    report.putNumber("analyst_cores_error", Math.abs(firstDifference - secondDifference) / 2);
    // Measured directly in the two phases without analysts, not derived by subtraction.
    double unloadedChangeCount =
        countChanges(schedule.getPhaseStartSecond(0), schedule.getPhaseStartSecond(1))
            + countChanges(schedule.getPhaseStartSecond(3), schedule.getPhaseStartSecond(4));
    report.putNumber(
        "changes_per_cpu_second_without_analysts",
        unloadedChangeCount / ((phaseCores[0] + phaseCores[3]) * schedule.phaseSeconds()));
  }

  private void addAnalysts(Report report) {
    if (workload.analysts() == null) {
      return;
    }
    Histogram lookups = result.lookupLatencies().sumSeconds(start, end);
    report.putNumber(
        "lookups_per_second", (double) lookups.getTotalCount() / schedule.durationSeconds());
    report.putLatencies("lookup", lookups);
    Workload.Lookups batchedLoad = workload.analysts().batchedLookups();
    if (batchedLoad.keysPerSecond() > 0) {
      Histogram batches = result.batchLatencies().sumSeconds(start, end);
      report.putNumber(
          "batched_lookup_keys_per_second",
          (double) batches.getTotalCount()
              * batchedLoad.batchKeyCount()
              / schedule.durationSeconds());
      report.putLatencies("batched_lookup", batches);
    }
    LatencySeries scanLatencies = new LatencySeries();
    result
        .scans()
        .forEach(scan -> scanLatencies.recordLatency(scan.scheduledMicros(), scan.latencyMicros()));
    Histogram scans = scanLatencies.sumSeconds(start, end);
    report.putValue("scan_interval_seconds", schedule.scanIntervalSeconds());
    report.putValue("scan_count", scans.getTotalCount());
    report.putPercentile("scan_p50_ms", scans, 50);
    report.putPercentile("scan_max_ms", scans, 100);
  }

  private void addStorage(Report report) {
    double writtenBytesPerChange = counters.getWrittenBytes() / countChanges(start, end);
    double rowCount = monitor.rowCount.getValue(end);
    report.putNumber("max_sorted_run_count", monitor.maxSortedRunCount.getMax(0, Double.MAX_VALUE));
    report.putNumber("mean_sorted_run_count", monitor.meanSortedRunCount.getMean(start, end));
    report.putNumber("deleted_fraction", monitor.deletedFraction.getValue(end));
    report.putNumber("written_bytes_per_change", writtenBytesPerChange);
    report.putNumber("write_amplification", writtenBytesPerChange / ShipmentSchema.ROW_BYTES);
    report.putNumber("data_bytes_per_row", monitor.dataBytes.getValue(end) / rowCount);
    report.putNumber(
        "space_amplification",
        monitor.usedDiskBytes.getValue(end) / (rowCount * ShipmentSchema.ROW_BYTES));
    report.putNumber("max_used_disk_bytes", monitor.usedDiskBytes.getMax(0, Double.MAX_VALUE));
    report.putNumber("max_node_rss_bytes", monitor.maxNodeRssBytes.getMax(0, Double.MAX_VALUE));
    report.putNumber("max_total_rss_bytes", monitor.totalRssBytes.getMax(0, Double.MAX_VALUE));
  }

  private void addVerification(Report report, List<String> wrongAnswers) {
    List<String> debtGrowth =
        CompactionDebt.findGrowth(
            monitor.meanSortedRunCount,
            monitor.maxSortedRunCount,
            monitor.deletedFraction,
            start,
            end);
    report.putValue("total_change_count", LongStream.of(result.changeCounts()).sum());
    if (result.finalRows() != null) {
      Digest finalDigest = result.finalRows().getDigest(Projection.FULL_ROW);
      report.putValue("final_row_count", finalDigest.rowCount());
      report.putValue("final_charge_cents", finalDigest.chargeCents());
    }
    report.putValue("checked_write_count", result.sampledWrites().size());
    report.putValue("checked_lookup_count", result.sampledLookups().size());
    report.putValue("checked_scan_count", result.scans().size());
    report.putValue("answers_verified", wrongAnswers.isEmpty());
    report.putValue("compaction_debt_stable", debtGrowth.isEmpty());
    report.putValue("verified", wrongAnswers.isEmpty() && debtGrowth.isEmpty());
    report.putValue(
        "violations", Stream.concat(wrongAnswers.stream(), debtGrowth.stream()).toList());
  }

  /**
   * Returns CSV with one line for each second of the run, warm-up and attribution phases included.
   */
  String formatTimeSeries() {
    StringBuilder csv = new StringBuilder();
    for (int second = 0; second < schedule.getTotalSeconds(); second++) {
      Report line = describeSecond(second);
      if (second == 0) {
        csv.append(
            line.fields()
                .propertyStream()
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(",", "", "\n")));
      }
      csv.append(
          line.fields()
              .valueStream()
              .map(value -> value.isNull() ? "" : value.asText())
              .collect(Collectors.joining(",", "", "\n")));
    }
    return csv.toString();
  }

  private Report describeSecond(int second) {
    Report line = Report.createReport();
    Histogram deliveries = result.deliveryLatencies().sumSeconds(second, second + 1);
    Histogram lookups = result.lookupLatencies().sumSeconds(second, second + 1);
    line.putValue("second", second);
    line.putValue(
        "period", second < start ? "warmup" : second < end ? "measurement" : "attribution");
    line.putValue("changes", result.changeCounts()[second]);
    line.putNumber("server_cores", monitor.cpuSeconds.getIncrease(second, second + 1));
    line.putPercentile("delivery_p50_ms", deliveries, 50);
    line.putPercentile("delivery_p99_ms", deliveries, 99);
    line.putPercentile(
        "commit_p99_ms", result.commitLatencies().sumSeconds(second, second + 1), 99);
    line.putNumber("max_commit_gap_ms", (double) result.gapMicros()[second] / 1000);
    line.putValue("lookups", lookups.getTotalCount());
    line.putPercentile("lookup_p99_ms", lookups, 99);
    line.putNumber(
        "max_sorted_run_count", Math.rint(monitor.maxSortedRunCount.getValue(second + 1)));
    line.putNumber("mean_sorted_run_count", monitor.meanSortedRunCount.getValue(second + 1));
    line.putNumber("deleted_fraction", monitor.deletedFraction.getValue(second + 1));
    line.putNumber("used_disk_bytes", monitor.usedDiskBytes.getValue(second + 1));
    line.putNumber("total_rss_bytes", monitor.totalRssBytes.getValue(second + 1));
    line.putNumber("reachable_nodes", Math.rint(monitor.nodeCount.getValue(second + 1)));
    return line;
  }

  private double countChanges(int startSecond, int endSecond) {
    return (double) Arrays.stream(result.changeCounts(), startSecond, endSecond).sum();
  }
}
