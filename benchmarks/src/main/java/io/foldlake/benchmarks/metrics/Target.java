package io.foldlake.benchmarks.metrics;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * A bound on one figure of a report.
 *
 * @param field the figure's path in the report, with {@code /} between the names of nested fields
 */
public record Target(String field, boolean isMinimum, long limit) {
  /**
   * A target and the figure that a run reached.
   *
   * @param status {@code met}, {@code missed}, or {@code not_measured} if the report lacks the
   *     figure
   */
  public record Result(String field, String bound, long limit, JsonNode actual, String status) {}

  public static Target requireAtLeast(String field, long limit) {
    return new Target(field, true, limit);
  }

  public static Target requireAtMost(String field, long limit) {
    return new Target(field, false, limit);
  }

  /**
   * Adds the result of each target to {@code report}, and {@code targets_met}, which also requires
   * a verified run of the profile's own workload.
   */
  public static void addResults(Report report, List<Target> targets, boolean isStandardRun) {
    List<Result> results = targets.stream().map(target -> target.checkReport(report)).toList();
    report.putValue("targets", results);
    report.putValue("standard_run", isStandardRun);
    report.putValue(
        "targets_met",
        isStandardRun
            && report.isVerified()
            && results.stream().allMatch(result -> result.status().equals("met")));
  }

  /** Formats one element of a report's {@code targets}. */
  static String formatResult(JsonNode result) {
    return "%s: %s=%s, %s %s"
        .formatted(
            result.path("status").asText(),
            result.path("field").asText(),
            result.path("actual").asText("-"),
            result.path("bound").asText(),
            result.path("limit").asText());
  }

  private Result checkReport(Report report) {
    JsonNode actual = report.fields().at("/" + field);
    String bound = isMinimum ? "minimum" : "maximum";
    if (!actual.isNumber()) {
      return new Result(field, bound, limit, Json.MAPPER.nullNode(), "not_measured");
    }
    boolean isMet = isMinimum ? actual.asDouble() >= limit : actual.asDouble() <= limit;
    return new Result(field, bound, limit, actual, isMet ? "met" : "missed");
  }
}
