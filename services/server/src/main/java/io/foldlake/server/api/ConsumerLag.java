package io.foldlake.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.table.metadata.TableOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The distance of a consumer from the latest snapshot, with the field names of the public protocol.
 *
 * @param lagMillis the age of the first unread snapshot, or of the position once that has expired
 * @param expiresInMillis the least time until a consumer that does not move expires; null if it has
 *     nothing to read or has expired
 */
public record ConsumerLag(
    String consumer,
    @JsonProperty("snapshot_id") long snapshotId,
    @JsonProperty("lag_snapshots") long lagSnapshots,
    @JsonProperty("lag_ms") long lagMillis,
    @JsonProperty("expires_in_ms") @Nullable Long expiresInMillis,
    @JsonProperty("expired") boolean isExpired) {

  /** Returns the consumers of {@code head} in name order. Can block on reads of manifests. */
  public static List<ConsumerLag> listConsumers(TableHandle table, TableHandle.TableHead head) {
    long nowMillis = table.getClusterTimeMillis();
    return head.state().consumers().entrySet().stream()
        .map(entry -> measureLag(table, head, entry.getKey(), entry.getValue(), nowMillis))
        .toList();
  }

  private static ConsumerLag measureLag(
      TableHandle table,
      TableHandle.TableHead head,
      String name,
      TableState.ConsumerPosition position,
      long nowMillis) {
    long lagSnapshots = head.state().headSnapshotId() - position.snapshotId();
    boolean isExpired = position.snapshotId() < head.state().changelogFloor();
    if (lagSnapshots == 0) {
      return new ConsumerLag(name, position.snapshotId(), 0, 0, null, false);
    }
    long sinceMillis = isExpired ? position.updatedAtMillis() : getUnreadMillis(table, position);
    long lagMillis = Math.max(0, nowMillis - sinceMillis);
    TableOptions options = head.snapshot().getDefinition().options();
    // The changelog floor passes a position only when all three periods have ended.
    long maxLagMillis =
        Math.max(
            options.consumerMaxLagMillis(),
            Math.max(options.changelogRetentionMillis(), options.snapshotRetentionMillis()));
    Long expiresInMillis = isExpired ? null : Math.max(0, maxLagMillis - lagMillis);
    return new ConsumerLag(
        name, position.snapshotId(), lagSnapshots, lagMillis, expiresInMillis, isExpired);
  }

  private static long getUnreadMillis(TableHandle table, TableState.ConsumerPosition position) {
    try {
      return table.getTimestampMillis(position.snapshotId() + 1);
    } catch (FoldlakeException e) {
      // The floor can pass the position after the state was read.
      if (e.getCode() == ErrorCode.SNAPSHOT_EXPIRED) {
        return position.updatedAtMillis();
      }
      throw e;
    }
  }
}
