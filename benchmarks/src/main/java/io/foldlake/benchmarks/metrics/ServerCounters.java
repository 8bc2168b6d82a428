package io.foldlake.benchmarks.metrics;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The increase of each {@code describe_node} counter during one period, summed over the nodes. */
public record ServerCounters(Map<String, Double> increases) {
  private static final Pattern DIRECTORY_BYTES = Pattern.compile("disk_([a-z]+)_written_bytes");
  private static final Pattern METHOD_CALLS = Pattern.compile("call_(.+)_count");
  private static final Pattern CLASS_CPU = Pattern.compile("(.+)_cpu_ms");
  private static final Pattern ROUND_STAGE = Pattern.compile("round_(.+)_us");

  /**
   * Returns the bytes written to all directories. The kernel's count is not used, because it
   * charges a whole page-cache folio, of up to 1 MiB, for each small append.
   */
  public double getWrittenBytes() {
    return selectFamily(DIRECTORY_BYTES).values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Adds the totals of the period, divided by the snapshots that all tables published in it. */
  public void addSnapshotCosts(Report report, double cpuSeconds) {
    double snapshotCount = getIncrease("snapshots");
    report.putNumber("server_cpu_ms_per_snapshot", cpuSeconds * 1000 / snapshotCount);
    addFamily(report, "server_cpu_ms_per_snapshot_by_class", CLASS_CPU, snapshotCount);
    report.putNumber("messages_per_snapshot", getIncrease("transport_call_count") / snapshotCount);
    addFamily(report, "messages_per_snapshot_by_method", METHOD_CALLS, snapshotCount);
    report.putNumber("syncs_per_snapshot", getIncrease("disk_sync_count") / snapshotCount);
    addFamily(report, "round_ms_by_stage", ROUND_STAGE, snapshotCount * 1000);
  }

  /** Returns NaN for a counter that no node reports. */
  private double getIncrease(String name) {
    return increases.getOrDefault(name, Double.NaN);
  }

  private void addFamily(Report report, String field, Pattern family, double divisor) {
    Report members = Report.createReport();
    selectFamily(family).entrySet().stream()
        .filter(member -> member.getValue() > 0)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .forEach(member -> members.putNumber(member.getKey(), member.getValue() / divisor));
    report.putValue(field, members.fields());
  }

  /** Returns the counters that match {@code family}, keyed by its first group. */
  private SortedMap<String, Double> selectFamily(Pattern family) {
    SortedMap<String, Double> members = new TreeMap<>();
    increases.forEach((name, increase) -> {
      Matcher matcher = family.matcher(name);
      if (matcher.matches()) {
        members.put(matcher.group(1), increase);
      }
    });
    return members;
  }
}
