package io.foldlake.faulttests.blackbox;

import io.foldlake.table.metadata.MergeOptions.Rule;
import java.util.List;
import picocli.CommandLine.Option;

/** The settings of a {@link Workload}. */
final class WorkloadOptions {
  @Option(
      names = "--endpoint",
      split = ",",
      required = true,
      description = "Gateways, separated by commas")
  List<String> endpoints = List.of();

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--merge-rule", description = "One of ${COMPLETION-CANDIDATES}")
  Rule mergeRule = Rule.LAST_WRITE;

  @Option(names = "--key-count")
  int keyCount = 100_000;

  @Option(
      names = "--rate",
      split = ",",
      description = "Changes offered a second; several divide the run equally")
  List<Integer> changeRates = List.of(20_000);

  @Option(names = "--duration", description = "Seconds of traffic")
  int durationSeconds = 600;

  @Option(names = "--retention", description = "Seconds of snapshot and changelog retention")
  int retentionSeconds = 10;

  @Option(names = "--consumer-lag", description = "Seconds by which a registered consumer lags")
  int consumerLagSeconds = 45;

  @Option(names = "--max-sorted-runs")
  int maxSortedRuns = 32;

  @Option(
      names = "--maintenance",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description = "Whether a client requests full compactions and expiry")
  boolean hasMaintenance = true;

  @Option(
      names = "--restore",
      description = "Restores the table to tags repeatedly; check needs the complete history")
  boolean hasRestores;

  Traffic createTraffic() {
    return new Traffic(seed, keyCount, mergeRule);
  }
}
