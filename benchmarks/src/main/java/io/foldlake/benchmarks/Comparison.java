package io.foldlake.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.benchmarks.metrics.Report;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The reports of alternating runs of several systems. The first system added is the reference. */
final class Comparison {
  private static final String HEADLINE = "changes_per_cpu_second";
  private static final List<String> COLUMNS =
      List.of(
          "changes_per_second",
          "server_cores",
          HEADLINE,
          "delivery_p99_ms",
          "lookup_p99_ms",
          "written_bytes_per_change",
          "verified");

  private final Map<String, List<Report>> reports = new LinkedHashMap<>();

  void addReport(String system, Report report) {
    reports.computeIfAbsent(system, _ -> new ArrayList<>()).add(report);
  }

  boolean isVerified() {
    return reports.values().stream().flatMap(List::stream).allMatch(Report::isVerified);
  }

  Report createReport() {
    Report comparison = Report.createReport();
    comparison.putValue("verified", isVerified());
    Map<String, JsonNode> systems = new LinkedHashMap<>();
    reports.forEach((system, runs) -> {
      Report summary = Report.createReport();
      summary.putNumber("median_" + HEADLINE, computeMedian(runs));
      summary.putNumber("foldlake_ratio", computeRatio(runs));
      summary.putValue("runs", runs.stream().map(Report::fields).toList());
      systems.put(system, summary.fields());
    });
    comparison.putValue("systems", systems);
    return comparison;
  }

  /** Returns a table of all runs, then each system's median. */
  String formatText() {
    StringBuilder text = new StringBuilder("system    run  " + String.join("  ", COLUMNS) + "\n");
    reports.forEach((system, runs) -> {
      for (int run = 0; run < runs.size(); run++) {
        text.append("%-8s  %3d".formatted(system, run + 1));
        for (String column : COLUMNS) {
          String value = runs.get(run).fields().path(column).asText("-");
          text.append(" ".repeat(Math.max(1, column.length() + 2 - value.length()))).append(value);
        }
        text.append('\n');
      }
    });
    text.append("\nsystem    median_").append(HEADLINE).append("  foldlake_ratio\n");
    reports.forEach((system, runs) ->
        text.append(
            String.format(
                Locale.ROOT,
                "%-8s  %29.0f  %14.2f%n",
                system,
                computeMedian(runs),
                computeRatio(runs))));
    return text.toString();
  }

  private double computeRatio(List<Report> runs) {
    return computeMedian(reports.values().iterator().next()) / computeMedian(runs);
  }

  private static double computeMedian(List<Report> runs) {
    double[] values =
        runs.stream()
            .mapToDouble(run -> run.fields().path(HEADLINE).asDouble(Double.NaN))
            .sorted()
            .toArray();
    return (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }
}
