package io.foldlake.gateway;

import io.foldlake.changelog.ChangeColumns;
import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.coordinator.TableState;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.gateway.ChangelogCache.Entry;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.TableHandle;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code changes}. Snapshots pass through two bounded stages of read-ahead, first the
 * listing of their segments and then the segments' content; both are shared through {@link
 * ChangelogCache}.
 */
final class ChangeSource implements MessageSource {
  /** A reader that is this many snapshots behind is lagging. */
  private static final int LIVE_SNAPSHOT_COUNT = 32;

  private static final int READ_AHEAD_LISTING_COUNT = 8;
  private static final int READ_AHEAD_SEGMENT_COUNT = 48;

  /** What a listing and a parsed segment are assumed to hold on the heap. */
  private static final int ENTRY_OVERHEAD_BYTES = 16 << 10;

  private record ListingKey(String tableId, long snapshotId) {}

  private record Listing(long snapshotId, Entry<List<ChangelogSegment>> segments) {}

  /** A segment to send; {@code content} is null for a snapshot without selected changes. */
  private record Delivery(
      long snapshotId, boolean endsSnapshot, @Nullable Entry<ChangelogSegment.Content> content) {}

  private final GatewayContext context;
  private final TableHandle table;
  private final List<ColumnDefinition> columns;
  private final BitSet buckets = new BitSet();
  private final boolean allowsCompression;
  private final long endSnapshotId;
  private final BatchSender sender;
  private final Deque<Listing> listings = new ArrayDeque<>();
  private final Deque<ChangelogSegment> unrequestedSegments = new ArrayDeque<>();
  private final Deque<Delivery> deliveries = new ArrayDeque<>();
  private @Nullable CompletableFuture<Long> newerSnapshot;
  private long latestSnapshotId;
  private long listedSnapshotId;
  private long requestedSnapshotId;
  private long readAheadBytes;
  private int nextBatchIndex;

  ChangeSource(GatewayContext context, FlightCall call, JsonRequest request) {
    request.allowFields(
        "after_snapshot_id", "end_snapshot_id", "columns", "buckets", "uncompressed");
    long afterSnapshotId = request.getSnapshotId("after_snapshot_id");
    Long requestedEnd = request.findLong("end_snapshot_id", afterSnapshotId, Long.MAX_VALUE);
    this.context = context;
    this.table = context.openTable(request);
    TableSchema schema = table.getDefinition().schema();
    this.columns =
        ChangeColumns.appendChangeColumns(
            request.getProjection(schema).stream().map(schema.columns()::get).toList());
    request.getBuckets(table.getDefinition().bucketCount()).forEach(buckets::set);
    this.allowsCompression = !request.getFlag("uncompressed");
    this.endSnapshotId = requestedEnd == null ? Long.MAX_VALUE : requestedEnd;
    TableState state = table.readHead().state();
    state.checkChangelogRange(afterSnapshotId, requestedEnd);
    this.latestSnapshotId = state.headSnapshotId();
    this.listedSnapshotId = afterSnapshotId;
    this.sender =
        new BatchSender(call, context.memory(), columns, Map.of("table_id", table.getTableId()));
    context.changelogCache().addReaders(1);
  }

  @Override
  public @Nullable CompletableFuture<?> sendNext() {
    followLatestSnapshot();
    requestListings();
    requestSegments();
    Delivery delivery = deliveries.peekFirst();
    if (delivery != null) {
      return sendDelivery(delivery);
    }
    if (listings.isEmpty()) {
      return newerSnapshot;
    }
    // A failed listing is reported only now, after everything before it has been sent.
    CompletableFuture<?> listing = listings.getFirst().segments().getValue();
    if (listing.isDone()) {
      Futures.join(listing);
    }
    return listing;
  }

  @Override
  public void close() {
    context.changelogCache().addReaders(-1);
    if (newerSnapshot != null) {
      newerSnapshot.cancel(false);
    }
    listings.forEach(listing -> listing.segments().releaseEntry());
    deliveries.forEach(this::releaseDelivery);
  }

  private void followLatestSnapshot() {
    if (newerSnapshot != null && newerSnapshot.isDone()) {
      latestSnapshotId = Math.max(latestSnapshotId, Futures.join(newerSnapshot));
      newerSnapshot = null;
    }
    if (newerSnapshot == null && latestSnapshotId < endSnapshotId) {
      newerSnapshot = table.awaitSnapshotAfter(latestSnapshotId);
    }
  }

  private void requestListings() {
    while (listings.size() < READ_AHEAD_LISTING_COUNT
        && listedSnapshotId < Math.min(latestSnapshotId, endSnapshotId)) {
      long snapshotId = ++listedSnapshotId;
      Entry<List<ChangelogSegment>> segments =
          context
              .changelogCache()
              .acquireEntry(
                  new ListingKey(table.getTableId(), snapshotId),
                  ENTRY_OVERHEAD_BYTES,
                  isLive(snapshotId),
                  () -> ChangelogSegment.listSegments(table, snapshotId),
                  _ -> {});
      listings.addLast(new Listing(snapshotId, segments));
    }
  }

  private void requestSegments() {
    while (readAheadBytes < context.changelogCache().getReadAheadBytes()
        && deliveries.size() < READ_AHEAD_SEGMENT_COUNT) {
      if (unrequestedSegments.isEmpty()) {
        if (listings.isEmpty()
            || listings.getFirst().segments().getValue().state() != Future.State.SUCCESS) {
          return;
        }
        Listing listing = listings.removeFirst();
        listing.segments().getValue().resultNow().stream()
            .filter(segment -> segment.intersectsBuckets(buckets))
            .forEach(unrequestedSegments::addLast);
        listing.segments().releaseEntry();
        requestedSnapshotId = listing.snapshotId();
      }
      ChangelogSegment segment = unrequestedSegments.pollFirst();
      Entry<ChangelogSegment.Content> content = segment == null ? null : acquireContent(segment);
      deliveries.addLast(new Delivery(requestedSnapshotId, unrequestedSegments.isEmpty(), content));
    }
  }

  private Entry<ChangelogSegment.Content> acquireContent(ChangelogSegment segment) {
    Entry<ChangelogSegment.Content> content =
        context
            .changelogCache()
            .acquireEntry(
                segment.key(),
                (long) segment.sizeBytes() + ENTRY_OVERHEAD_BYTES,
                isLive(requestedSnapshotId),
                () -> {
                  context.counters().fetchedChangelogBytes.add(segment.sizeBytes());
                  return segment.loadContent(context.memory());
                },
                loaded -> loaded.memory().release());
    readAheadBytes += content.getSizeBytes();
    return content;
  }

  private boolean isLive(long snapshotId) {
    return latestSnapshotId - snapshotId < LIVE_SNAPSHOT_COUNT;
  }

  /** Sends the next batch of the first delivery, once it is loaded. */
  private CompletableFuture<?> sendDelivery(Delivery delivery) {
    Entry<ChangelogSegment.Content> entry = delivery.content();
    if (entry != null && !entry.getValue().isDone()) {
      return entry.getValue();
    }
    ChangelogSegment.Content content = entry == null ? null : Futures.join(entry.getValue());
    int batchCount = content == null ? 0 : content.batches().size();
    boolean isLastBatch = nextBatchIndex >= batchCount - 1;
    byte[] marker =
        isLastBatch && delivery.endsSnapshot()
            ? BatchSender.encodeMetadata("end_of_snapshot", delivery.snapshotId())
            : null;
    boolean isSent =
        content != null
            && batchCount > 0
            && sendChanges(content, content.batches().get(nextBatchIndex), marker);
    if (!isSent && marker != null) {
      sender.sendMetadata(marker);
    }
    nextBatchIndex = isLastBatch ? 0 : nextBatchIndex + 1;
    if (isLastBatch) {
      releaseDelivery(deliveries.removeFirst());
    }
    return READY;
  }

  /** Sends the selected changes of a batch, and returns false if there are none. */
  private boolean sendChanges(
      ChangelogSegment.Content content, ChangelogBatch batch, byte @Nullable [] marker) {
    int rowCount = batch.getBucketRanges().countRows(buckets);
    if (rowCount == 0) {
      return false;
    }
    boolean isWhole = rowCount == batch.getRowCount();
    EncodedBatch stored = isWhole && allowsCompression ? batch.selectStoredColumns(columns) : null;
    if (stored != null) {
      sender.sendBatch(stored, content.memory(), marker);
    } else {
      RowBatch rows = batch.decodeRows(columns);
      sender.sendUnsplitRows(
          isWhole
              ? rows
              : rows.selectRows(batch.getBucketRanges().selectRows(buckets), 0, rowCount),
          marker);
    }
    context.counters().sentChanges.add(rowCount);
    return true;
  }

  private void releaseDelivery(Delivery delivery) {
    if (delivery.content() != null) {
      readAheadBytes -= delivery.content().getSizeBytes();
      delivery.content().releaseEntry();
    }
  }
}
