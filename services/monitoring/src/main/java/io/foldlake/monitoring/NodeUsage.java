package io.foldlake.monitoring;

import io.foldlake.runtime.WorkClass;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The resources that one node used in an interval. Each array is indexed like {@link #CLASSES}, and
 * the byte rates end after the work classes. Arrays keep the report of 1,000 nodes short.
 *
 * @param cpuCores of the node's process and its SQL process
 * @param sentByteRates to other nodes and to clients, like {@code receivedByteRates}
 */
record NodeUsage(
    double cpuCores,
    long residentBytes,
    long rowFileBytes,
    long spillBytes,
    long postponedJobCount,
    double[] classCpuCores,
    long[] sentByteRates,
    long[] receivedByteRates,
    long[] writtenByteRates) {
  private static final String ROW_FILE_GAUGE = "row_file_bytes";
  private static final String SPILL_GAUGE = "spill_used_bytes";
  private static final String POSTPONED_JOB_GAUGE = "postponed_jobs";
  private static final List<String> WORK_CLASSES =
      Arrays.stream(WorkClass.values()).map(WorkClass::getLabel).toList();

  /** Each has the counter {@code NAME_cpu_ms}. */
  static final List<String> CPU_CLASSES =
      Stream.concat(
              WORK_CLASSES.stream(),
              Stream.of("transport", "flight", "sql", "sql_process", "gc", "compiler"))
          .toList();

  /** The last is the CPU time that no counter covers. */
  static final List<String> CLASSES =
      Stream.concat(CPU_CLASSES.stream(), Stream.of("other")).toList();

  private static final List<String> CPU_COUNTERS =
      CPU_CLASSES.stream().map(name -> name + "_cpu_ms").toList();
  private static final List<List<String>> SENT_COUNTERS =
      listCounters("sent_bytes", "transport", "gateway", "http");
  private static final List<List<String>> RECEIVED_COUNTERS =
      listCounters("received_bytes", "transport", "gateway");
  private static final List<List<String>> WRITTEN_COUNTERS =
      listCounters("written_bytes", "disk_storage", "disk_rows", "disk_spill", "disk_cache");

  /** Returns the names of the counters that are added for each work class. */
  private static List<List<String>> listCounters(String suffix, String... prefixes) {
    return WORK_CLASSES.stream()
        .map(name -> Stream.of(prefixes).map(prefix -> prefix + "_" + name + "_" + suffix).toList())
        .toList();
  }

  /** Returns the counters that {@link #computeUsage} reads. */
  static Set<String> listUsedCounters() {
    Set<String> names = new HashSet<>(CPU_COUNTERS);
    names.addAll(List.of(ROW_FILE_GAUGE, SPILL_GAUGE, POSTPONED_JOB_GAUGE));
    Stream.of(SENT_COUNTERS, RECEIVED_COUNTERS, WRITTEN_COUNTERS)
        .flatMap(List::stream)
        .forEach(names::addAll);
    return names;
  }

  /** {@code getRate} returns a counter's increase per second. */
  static NodeUsage computeUsage(
      double processCpuCores, NodeSample sample, ToDoubleFunction<String> getRate) {
    double cpuCores = processCpuCores + getRate.applyAsDouble("sql_process_cpu_ms") / 1e3;
    double[] classCpuCores = new double[CLASSES.size()];
    double otherCpuCores = cpuCores;
    for (int index = 0; index < CPU_COUNTERS.size(); index++) {
      double cores = getRate.applyAsDouble(CPU_COUNTERS.get(index)) / 1e3;
      classCpuCores[index] = roundCores(cores);
      otherCpuCores -= cores;
    }
    // The process's time advances in ticks of 10 ms, so it can trail that of its threads.
    classCpuCores[CPU_COUNTERS.size()] = roundCores(Math.max(0, otherCpuCores));
    return new NodeUsage(
        roundCores(cpuCores),
        sample.residentBytes(),
        sample.counters().getOrDefault(ROW_FILE_GAUGE, 0L),
        sample.counters().getOrDefault(SPILL_GAUGE, 0L),
        sample.counters().getOrDefault(POSTPONED_JOB_GAUGE, 0L),
        classCpuCores,
        sumRates(SENT_COUNTERS, getRate),
        sumRates(RECEIVED_COUNTERS, getRate),
        sumRates(WRITTEN_COUNTERS, getRate));
  }

  private static long[] sumRates(List<List<String>> counters, ToDoubleFunction<String> getRate) {
    return counters.stream()
        .mapToLong(names -> Math.round(names.stream().mapToDouble(getRate).sum()))
        .toArray();
  }

  private static double roundCores(double cores) {
    return Math.round(cores * 1000) / 1000.0;
  }
}
