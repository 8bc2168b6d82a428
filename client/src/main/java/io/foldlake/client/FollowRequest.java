package io.foldlake.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link TableFollower} reads. A null component selects every column or every bucket. A
 * request that continues from a position must select the same rows as the one that issued it.
 *
 * @param consumer the consumer that keeps the snapshot and the changelog; one for each follower
 * @param position the last stored {@link FollowBatch#position}, or null to start with a new scan
 * @param columns named as at the scanned snapshot, like the columns of {@code filters}
 * @param skipsUnchangedUpdates whether to omit updates that change no selected column
 */
public record FollowRequest(
    String consumer,
    @Nullable String position,
    @Nullable List<String> columns,
    @Nullable List<Integer> buckets,
    List<Filter> filters,
    boolean skipsUnchangedUpdates) {
  /** Returns a request for all rows and columns. */
  public static FollowRequest startAt(String consumer, @Nullable String position) {
    return new FollowRequest(consumer, position, null, null, List.of(), false);
  }

  public FollowRequest withColumns(@Nullable List<String> columns) {
    return new FollowRequest(consumer, position, columns, buckets, filters, skipsUnchangedUpdates);
  }

  public FollowRequest withBuckets(@Nullable List<Integer> buckets) {
    return new FollowRequest(consumer, position, columns, buckets, filters, skipsUnchangedUpdates);
  }

  public FollowRequest withFilters(List<Filter> filters) {
    return new FollowRequest(consumer, position, columns, buckets, filters, skipsUnchangedUpdates);
  }

  public FollowRequest withSkipUnchangedUpdates(boolean skipsUnchangedUpdates) {
    return new FollowRequest(consumer, position, columns, buckets, filters, skipsUnchangedUpdates);
  }
}
