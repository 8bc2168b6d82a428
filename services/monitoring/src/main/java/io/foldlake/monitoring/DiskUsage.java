package io.foldlake.monitoring;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.server.api.TableAudit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What holds the disks, with the field names of the public protocol. */
record DiskUsage(List<NodeDisk> nodes, List<TableDisk> tables) {
  /**
   * @param deletedBytes of deleted objects, whose space is not reclaimed yet
   * @param fullInMillis until commits are refused at the recent rate; null if the disk is not
   *     filling
   */
  record NodeDisk(
      String id,
      @JsonProperty("deleted_bytes") long deletedBytes,
      @JsonProperty("row_file_bytes") long rowFileBytes,
      @JsonProperty("spill_bytes") long spillBytes,
      @JsonProperty("full_in_ms") @Nullable Long fullInMillis) {}

  /** See {@link TableAudit.Usage}. */
  record TableDisk(
      String table,
      @JsonProperty("live_bytes") long liveBytes,
      @JsonProperty("snapshot_bytes") long snapshotBytes,
      @JsonProperty("changelog_bytes") long changelogBytes,
      @JsonProperty("held_changelog_bytes") long heldChangelogBytes,
      @JsonProperty("held_by") @Nullable String holdingConsumer,
      @JsonProperty("pinned_snapshot_id") @Nullable Long pinnedSnapshotId,
      @JsonProperty("pin_expires_in_ms") @Nullable Long pinExpiresInMillis,
      @JsonProperty("pinned_by") @Nullable String pinHolder) {}

  /** Omits the tables whose audit has not finished. */
  static DiskUsage computeUsage(ClusterReport report) {
    return new DiskUsage(
        report.nodes().stream()
            .map(node -> describeNode(node, report.activity().usage().get(node.id())))
            .toList(),
        report.tables().stream().map(DiskUsage::describeTable).filter(Objects::nonNull).toList());
  }

  private static NodeDisk describeNode(ClusterReport.Node node, @Nullable NodeUsage usage) {
    StorageStatus storage = node.storage();
    long rowFileBytes = usage == null ? 0 : usage.rowFileBytes();
    Long fullInMillis = null;
    if (storage != null && node.isAlive() && storage.growthBytesPerSecond() > 0) {
      // Row files and deleted objects give up their space before commits are refused.
      long availableBytes =
          storage.freeBytes() - storage.reserveBytes() + rowFileBytes + storage.deletedBytes();
      fullInMillis = Math.max(0, availableBytes) / storage.growthBytesPerSecond() * 1000;
    }
    return new NodeDisk(
        node.id(),
        storage == null ? 0 : storage.deletedBytes(),
        rowFileBytes,
        usage == null ? 0 : usage.spillBytes(),
        fullInMillis);
  }

  private static @Nullable TableDisk describeTable(ClusterReport.Table table) {
    TableAudit.Usage usage = table.usage();
    ClusterReport.Pin pin = table.pin();
    return usage == null
        ? null
        : new TableDisk(
            table.name(),
            usage.liveBytes(),
            usage.snapshotBytes(),
            usage.changelogBytes(),
            usage.heldChangelogBytes(),
            usage.holdingConsumer(),
            pin == null ? null : pin.snapshotId(),
            pin == null ? null : pin.expiresInMillis(),
            pin == null ? null : pin.holder());
  }
}
