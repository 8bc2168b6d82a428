package io.foldlake.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with a cluster.
 *
 * @param problems the most severe first
 * @param consumers by table name
 */
public record ClusterDiagnosis(
    List<Problem> problems, Map<String, List<ConsumerDescription>> consumers) {
  /**
   * @param code a stable name, such as {@code node_down}
   * @param severity {@code critical}, {@code warning} or {@code info}
   * @param action what to do
   * @param command the shell command with which {@code action} ends
   */
  public record Problem(
      String code, String severity, String message, String action, @Nullable String command) {}

  public boolean hasProblem(String code) {
    return problems.stream().anyMatch(problem -> problem.code().equals(code));
  }
}
