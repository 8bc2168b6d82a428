package io.foldlake.faulttests.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Checks a recorded history and prints its report. */
@CommandLine.Command(
    name = "check",
    description = "Checks a history; exits with 1 if it has a violation")
final class CheckCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_COUNT = 5;

  @CommandLine.Parameters(paramLabel = "HISTORY")
  Path historyFile = Path.of("");

  @CommandLine.Option(
      names = "--faults",
      description = "A file with a line 'UNIX_MILLIS KIND' for each injected fault")
  @Nullable Path faultFile;

  @CommandLine.Option(
      names = "--interval",
      description = "Prints a timeline with intervals of this many seconds")
  int intervalSeconds;

  @CommandLine.Option(
      names = "--incomplete",
      description = "The workload still runs, or was killed")
  boolean isIncomplete;

  @Override
  public Integer call() throws IOException {
    List<Event> events = History.readEvents(historyFile);
    HistoryReport report = new HistoryReport(events);
    System.out.println(report.countEvents());
    System.out.print(report.formatLag());
    if (faultFile != null) {
      System.out.print(report.formatOutages(readFaults(faultFile)));
    }
    if (intervalSeconds > 0) {
      System.out.print(report.formatTimeline(intervalSeconds));
    }
    List<Violation> violations = HistoryChecker.findViolations(events, !isIncomplete);
    violations.stream()
        .collect(Collectors.groupingBy(Violation::kind, TreeMap::new, Collectors.toList()))
        .forEach((kind, group) -> {
          System.out.println(kind + ": count=" + group.size());
          group.stream()
              .limit(MAX_PRINTED_COUNT)
              .forEach(violation -> System.out.println("  " + violation.description()));
        });
    System.out.println("violation_count=" + violations.size());
    return violations.isEmpty() ? 0 : 1;
  }

  private static List<HistoryReport.Fault> readFaults(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> line.split(" ", -1))
        .map(fields -> new HistoryReport.Fault(Long.parseLong(fields[0]) * 1000, fields[1]))
        .sorted(Comparator.comparingLong(HistoryReport.Fault::startMicros))
        .toList();
  }
}
