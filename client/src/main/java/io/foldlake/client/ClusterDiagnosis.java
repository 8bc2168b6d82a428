package io.foldlake.client;

import com.fasterxml.jackson.annotation.JsonProperty;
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
    List<Problem> problems, Map<String, List<ConsumerDescription>> consumers, DiskUsage disk) {
  /**
   * @param code a stable name, such as {@code node_down}
   * @param severity {@code critical}, {@code warning} or {@code info}
   * @param action what to do
   * @param command the shell command with which {@code action} ends
   */
  public record Problem(
      String code, String severity, String message, String action, @Nullable String command) {}

  /** What holds the disks. {@code tables} lacks those that have not been measured yet. */
  public record DiskUsage(List<NodeDisk> nodes, List<TableDisk> tables) {}

  /**
   * The space on a node beside its stored objects.
   *
   * @param deletedBytes of deleted objects, whose space is not reclaimed yet
   * @param fullInMillis until commits are refused at the rate of the last 10 minutes; null if the
   *     disk is not filling
   */
  public record NodeDisk(
      String id,
      long deletedBytes,
      long rowFileBytes,
      long spillBytes,
      @JsonProperty("full_in_ms") @Nullable Long fullInMillis) {}

  /**
   * The bytes of one copy of a table.
   *
   * @param snapshotBytes that only earlier snapshots and tags need
   * @param heldChangelogBytes of the changelog that would have expired without consumers, in
   *     addition to {@code changelogBytes}
   * @param heldBy the one of those consumers that lags most
   * @param pinnedSnapshotId the earliest snapshot that a pin keeps past its retention
   * @param pinnedBy the holder of that pin
   */
  public record TableDisk(
      String table,
      long liveBytes,
      long snapshotBytes,
      long changelogBytes,
      long heldChangelogBytes,
      @Nullable String heldBy,
      @Nullable Long pinnedSnapshotId,
      @JsonProperty("pin_expires_in_ms") @Nullable Long pinExpiresInMillis,
      @Nullable String pinnedBy) {
    public long sumBytes() {
      return liveBytes + snapshotBytes + changelogBytes + heldChangelogBytes;
    }
  }

  public boolean hasProblem(String code) {
    return problems.stream().anyMatch(problem -> problem.code().equals(code));
  }
}
