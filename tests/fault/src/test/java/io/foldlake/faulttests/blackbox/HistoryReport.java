package io.foldlake.faulttests.blackbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats what a history shows besides violations: coverage, outages and latency. */
final class HistoryReport {
  /** The start of an injected fault. It lasts, for the report, until the next one starts. */
  record Fault(long startMicros, String kind) {}

  /** A measurement, at the time when the measured interval began. */
  private record Sample(long timeMicros, long value) {}

  /** An outage begins at the last success before the fault, and clocks of machines differ. */
  private static final long FAULT_MARGIN_MICROS = 1_000_000;

  private final List<Event> events;
  private final List<Event.Acknowledged> steadyAcks;
  private final Map<Long, Long> ackMicrosBySnapshotId = new HashMap<>();

  HistoryReport(List<Event> events) {
    this.events = events;
    List<Event.Acknowledged> acks = selectEvents(Event.Acknowledged.class);
    acks.forEach(ack -> ackMicrosBySnapshotId.merge(ack.snapshotId(), ack.endMicros(), Math::min));
    steadyAcks =
        acks.stream()
            .filter(ack ->
                Workload.STEADY_WRITER_INDEXES.contains(Traffic.getWriterIndex(ack.commitId())))
            .toList();
  }

  /** Returns how often each kind of event occurred, and how many changes each reader got. */
  SortedMap<String, Long> countEvents() {
    SortedMap<String, Long> counts = new TreeMap<>();
    for (Event event : events) {
      String detail =
          switch (event) {
            case Event.Refused refusal -> " " + refusal.reason();
            case Event.Expired expiry -> " " + expiry.read();
            case Event.Unavailable error -> " " + error.code();
            case Event.RevokedTokenUsed use -> use.isAccepted() ? " accepted" : " denied";
            case Event.StreamOpened opening -> " " + opening.reader().name();
            case Event.Delivered delivery -> " " + delivery.reader().name();
            default -> "";
          };
      counts.merge(event.getClass().getSimpleName() + detail, 1L, Long::sum);
      if (event instanceof Event.Delivered delivery) {
        counts.merge("Changes" + detail, delivery.digest().rowCount(), Long::sum);
      }
    }
    return counts;
  }

  /** Formats the times from a snapshot's first acknowledgement to its delivery. */
  String formatLag() {
    StringBuilder text = new StringBuilder();
    for (String reader : List.of(Workload.FOLLOWING_READER, Workload.LAGGING_READER)) {
      long[] lags = getSortedValues(measureLag(reader), Long.MIN_VALUE, Long.MAX_VALUE);
      text.append(
          "lag_ms of reader=%s: p50=%d p99=%d max=%d%n"
              .formatted(
                  reader,
                  getQuantile(lags, 0.5) / 1000,
                  getQuantile(lags, 0.99) / 1000,
                  getQuantile(lags, 1) / 1000));
    }
    return text.toString();
  }

  /**
   * Formats, for each kind of fault, the longest time without an acknowledgement for all steady
   * writers together and for the slowest, the longest lookup, and the longest lag of the following
   * reader. Each fault's window includes its end, such as the restart.
   */
  String formatOutages(List<Fault> faults) {
    List<List<Sample>> series =
        List.of(
            measureGaps(steadyAcks.stream()),
            Workload.STEADY_WRITER_INDEXES.stream()
                .flatMap(index ->
                    measureGaps(
                        steadyAcks.stream()
                            .filter(ack -> Traffic.getWriterIndex(ack.commitId()) == index))
                        .stream())
                .toList(),
            measureLatency(Event.LookedUp.class),
            measureLag(Workload.FOLLOWING_READER));
    SortedMap<String, List<long[]>> maximaByKind = new TreeMap<>();
    for (int index = 0; index < faults.size(); index++) {
      long fromMicros = faults.get(index).startMicros() - FAULT_MARGIN_MICROS;
      long toMicros =
          index + 1 < faults.size()
              ? faults.get(index + 1).startMicros() - FAULT_MARGIN_MICROS
              : Long.MAX_VALUE;
      maximaByKind
          .computeIfAbsent(faults.get(index).kind(), _ -> new ArrayList<>())
          .add(
              series.stream()
                  .mapToLong(samples ->
                      getQuantile(getSortedValues(samples, fromMicros, toMicros), 1) / 1000)
                  .toArray());
    }
    String format = "%-26s %5s %15s %15s %15s %15s%n";
    StringBuilder text =
        new StringBuilder(
            format.formatted(
                "fault (ms, median/max)",
                "count",
                "any commit",
                "slowest writer",
                "lookup",
                "reader lag"));
    maximaByKind.forEach((kind, maxima) -> {
      List<Object> cells = new ArrayList<>(List.of(kind, maxima.size()));
      for (int index = 0; index < series.size(); index++) {
        int column = index;
        long[] values = maxima.stream().mapToLong(row -> row[column]).sorted().toArray();
        cells.add(getQuantile(values, 0.5) + "/" + getQuantile(values, 1));
      }
      text.append(format.formatted(cells.toArray()));
    });
    return text.toString();
  }

  /** Formats throughput, refusals, run counts and latencies for consecutive intervals. */
  String formatTimeline(int intervalSeconds) {
    List<Sample> commits =
        createSamples(
            steadyAcks, Event.Acknowledged::endMicros, ack -> ack.endMicros() - ack.startMicros());
    List<Sample> refusals =
        createSamples(
            selectEvents(Event.Refused.class).stream()
                .filter(refusal -> refusal.reason().equals("BACKPRESSURE"))
                .toList(),
            Event.Refused::timeMicros,
            _ -> 1);
    List<Sample> runCounts =
        createSamples(
            selectEvents(Event.Described.class),
            Event.Described::endMicros,
            Event.Described::maxSortedRunCount);
    List<Sample> lookups = measureLatency(Event.LookedUp.class);
    List<Sample> scans = measureLatency(Event.Scanned.class);
    StringBuilder text =
        new StringBuilder(
            "second steady_commits/s commit_p50_ms backpressure max_runs lookup_p50_us lookup_p99_us scan_p50_ms\n");
    long originMicros = ((Event.Started) events.getFirst()).timeMicros();
    long endMicros = commits.stream().mapToLong(Sample::timeMicros).max().orElse(0);
    for (long from = originMicros; from < endMicros; from += intervalSeconds * 1_000_000L) {
      long to = from + intervalSeconds * 1_000_000L;
      long[] commitMicros = getSortedValues(commits, from, to);
      long[] lookupMicros = getSortedValues(lookups, from, to);
      text.append(
          "%6d %16d %13d %12d %8d %13d %13d %11d%n"
              .formatted(
                  (from - originMicros) / 1_000_000,
                  commitMicros.length / intervalSeconds,
                  getQuantile(commitMicros, 0.5) / 1000,
                  getSortedValues(refusals, from, to).length,
                  getQuantile(getSortedValues(runCounts, from, to), 1),
                  getQuantile(lookupMicros, 0.5),
                  getQuantile(lookupMicros, 0.99),
                  getQuantile(getSortedValues(scans, from, to), 0.5) / 1000));
    }
    return text.toString();
  }

  private List<Sample> measureLag(String readerName) {
    List<Sample> samples = new ArrayList<>();
    for (Event.Delivered delivery : selectEvents(Event.Delivered.class)) {
      Long ackMicros = ackMicrosBySnapshotId.get(delivery.snapshotId());
      if (ackMicros != null && delivery.reader().name().equals(readerName)) {
        samples.add(new Sample(ackMicros, Math.max(0, delivery.endMicros() - ackMicros)));
      }
    }
    return samples;
  }

  private List<Sample> measureLatency(Class<? extends Event.Read> type) {
    return createSamples(
        selectEvents(type), Event.Read::startMicros, read -> read.endMicros() - read.startMicros());
  }

  private static List<Sample> measureGaps(Stream<Event.Acknowledged> acks) {
    long[] times = acks.mapToLong(Event.Acknowledged::endMicros).sorted().toArray();
    return IntStream.range(1, times.length)
        .mapToObj(index -> new Sample(times[index - 1], times[index] - times[index - 1]))
        .toList();
  }

  private static <T> List<Sample> createSamples(
      List<? extends T> items, ToLongFunction<T> getTime, ToLongFunction<T> getValue) {
    return items.stream()
        .map(item -> new Sample(getTime.applyAsLong(item), getValue.applyAsLong(item)))
        .toList();
  }

  private static long[] getSortedValues(List<Sample> samples, long fromMicros, long toMicros) {
    return samples.stream()
        .filter(sample -> sample.timeMicros >= fromMicros && sample.timeMicros < toMicros)
        .mapToLong(Sample::value)
        .sorted()
        .toArray();
  }

  private static long getQuantile(long[] sortedValues, double quantile) {
    return sortedValues.length == 0
        ? 0
        : sortedValues[Math.min(sortedValues.length - 1, (int) (quantile * sortedValues.length))];
  }

  private <T extends Event> List<T> selectEvents(Class<T> type) {
    return History.selectEvents(events, type);
  }
}
