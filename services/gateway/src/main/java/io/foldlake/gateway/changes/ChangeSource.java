package io.foldlake.gateway.changes;

import static io.foldlake.gateway.call.JsonRequest.buildObject;

import io.foldlake.changelog.ChangeColumns;
import io.foldlake.changelog.ChangeFilter;
import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.gateway.arrow.BatchSender;
import io.foldlake.gateway.call.FlightCall;
import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.gateway.call.MessageSource;
import io.foldlake.gateway.changes.ChangelogCache.Entry;
import io.foldlake.gateway.changes.ChangelogCache.Loader;
import io.foldlake.gateway.filter.ColumnBinding;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.runtime.NonBlocking;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.TableDefinition;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code changes}. Snapshots pass through two bounded stages of read-ahead, first the
 * listing of their segments and then the segments' content; both are shared through {@link
 * ChangelogCache}.
 */
public final class ChangeSource implements MessageSource {
  /** A reader that is this many snapshots behind is lagging. */
  private static final int LIVE_SNAPSHOT_COUNT = 32;

  private static final int READ_AHEAD_LISTING_COUNT = 8;
  private static final int READ_AHEAD_SEGMENT_COUNT = 48;

  /** What a listing and a parsed segment are assumed to hold on the heap. */
  private static final int ENTRY_OVERHEAD_BYTES = 16 << 10;

  /** A converted batch is decoded, selected, encoded and copied into its message. */
  private static final int COPY_COUNT = 4;

  private record ListingKey(
      String tableId, long recoveryCount, long snapshotId, FileSelection files) {}

  private record Listing(long snapshotId, Entry<SnapshotChanges> changes) {}

  /** The segments of a snapshot, or the new schema of one that changes columns. */
  private record SnapshotChanges(
      List<ChangelogSegment> segments, @Nullable TableSchema newSchema, long timestampMillis) {}

  /**
   * A segment to send; {@code content} is null for a snapshot without selected changes, and {@code
   * packedColumns} unless this stream counts as one of their readers.
   */
  private record Delivery(
      long snapshotId,
      boolean endsSnapshot,
      int fileFirstBucket,
      @Nullable TableSchema newSchema,
      @Nullable Entry<ChangelogSegment.Content> content,
      @Nullable PackedColumns packedColumns) {}

  private final GatewayContext context;
  private final ChangelogCache cache;
  private final FlightCall call;
  private final TableHandle table;
  private final ColumnBinding binding;
  private final boolean skipsUnchangedUpdates;

  /** The snapshot whose schema the stream has. Earlier changes are converted to it. */
  private final long schemaSnapshotId;

  private final ChangeFilter filter;
  private final List<ColumnDefinition> columns;
  private final FileSelection files;
  private final boolean allowsCompression;
  private final boolean acceptsPacking;
  private final long endSnapshotId;
  private final @Nullable CommitTimeColumn commitTime;
  private final BatchSender sender;
  private final DeliveryTimer timer;
  private final Deque<Listing> listings = new ArrayDeque<>();
  private final Deque<ChangelogSegment> unrequestedSegments = new ArrayDeque<>();
  private final Deque<Delivery> deliveries = new ArrayDeque<>();
  private @Nullable CompletableFuture<Long> newerSnapshot;
  private long latestSnapshotId;
  private long listedSnapshotId;
  private int nextBatchIndex;
  private boolean isDecoding;

  /** The batch that is being sent in several messages. */
  private ChangeFilter.@Nullable Selection unsentChanges;

  public ChangeSource(
      GatewayContext context, ChangelogCache cache, FlightCall call, JsonRequest request) {
    request.allowFields(
        "after_snapshot_id",
        "end_snapshot_id",
        "columns",
        "buckets",
        "first_buckets",
        "uncompressed",
        "row_masks",
        "packed",
        "filter",
        "skip_unchanged_updates",
        "commit_time",
        ColumnBinding.SCHEMA_SNAPSHOT_ID);
    long afterSnapshotId = request.getSnapshotId("after_snapshot_id");
    Long requestedEnd = request.findLong("end_snapshot_id", afterSnapshotId, Long.MAX_VALUE);
    this.context = context;
    this.cache = cache;
    this.call = call;
    call.setWorkClass(WorkClass.INTERACTIVE);
    this.table = context.openTable(call, request);
    this.timer = new DeliveryTimer(context.counters().deliveryLatency, table::getClusterTimeMillis);
    this.skipsUnchangedUpdates = request.getFlag("skip_unchanged_updates");
    this.allowsCompression = !request.getFlag("uncompressed");
    this.endSnapshotId = requestedEnd == null ? Long.MAX_VALUE : requestedEnd;
    TableState state = table.readHead().state();
    state.checkPosition(request.findString("table_id"), afterSnapshotId);
    state.checkChangelogRange(afterSnapshotId, requestedEnd);
    this.latestSnapshotId = state.headSnapshotId();
    this.listedSnapshotId = afterSnapshotId;
    TableDefinition naming =
        ColumnBinding.findNamingDefinition(table, table.getDefinition(), request, requestedEnd);
    TableDefinition latest = table.getDefinition();
    this.binding = new ColumnBinding(naming, request);
    this.schemaSnapshotId = Math.max(afterSnapshotId, naming.getSchemaSnapshotId());
    TableDefinition streamed = latest.revertColumnsTo(schemaSnapshotId);
    this.filter = createFilter(streamed.schema());
    this.files =
        FileSelection.parseSelection(
                request,
                latest.bucketCount(),
                filter.listUsedColumns(),
                request.getFlag("row_masks"))
            .restrictToKeys(streamed, filter.filters());
    this.acceptsPacking = request.getFlag("packed") && allowsCompression && filter.isEmpty();
    this.commitTime = request.getFlag("commit_time") ? new CommitTimeColumn(table) : null;
    this.columns = ChangeColumns.appendChangeColumns(filter.selectedColumns());
    this.sender =
        new BatchSender(
            call,
            context.memory(),
            commitTime == null ? columns : ChangeColumns.appendCommitTime(columns),
            Map.of(
                "table_id",
                table.getTableId(),
                ColumnBinding.SCHEMA_SNAPSHOT_ID,
                Long.toString(naming.getSchemaSnapshotId())));
    if (allowsCompression) {
      sender.enableCompression();
    }
  }

  private ChangeFilter createFilter(TableSchema schema) {
    return new ChangeFilter(
        binding.selectColumns(schema), binding.parseFilters(schema), skipsUnchangedUpdates);
  }

  @Override
  public @Nullable CompletableFuture<?> sendNext() {
    followLatestSnapshot();
    requestListings();
    requestSegments();
    Delivery delivery = deliveries.peekFirst();
    if (delivery != null) {
      call.setWorkClass(getWorkClass(delivery));
      return sendDelivery(delivery);
    }
    if (listings.isEmpty()) {
      return newerSnapshot;
    }
    // A failed listing is reported only now, after everything before it has been sent.
    CompletableFuture<?> listing = listings.getFirst().changes().getValue();
    if (listing.isDone()) {
      Futures.join(listing);
    }
    return listing;
  }

  @Override
  public void close() {
    if (isDecoding) {
      cache.getDecodedColumns().addReaders(-1);
    }
    if (newerSnapshot != null) {
      newerSnapshot.cancel(false);
    }
    listings.forEach(listing -> listing.changes().releaseEntry());
    deliveries.forEach(this::releaseDelivery);
  }

  private void followLatestSnapshot() {
    if (newerSnapshot != null && newerSnapshot.isDone()) {
      if (listedSnapshotId == latestSnapshotId && listings.isEmpty() && deliveries.isEmpty()) {
        timer.selectSnapshot(listedSnapshotId + 1);
      }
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
      Entry<SnapshotChanges> changes =
          cache.acquireEntry(
              new ListingKey(table.getTableId(), table.getRecoveryCount(), snapshotId, files),
              isLive(snapshotId),
              new Loader<>(
                  // Commits and lookups share the manifests that a listing loads.
                  WorkClass.INTERACTIVE,
                  ENTRY_OVERHEAD_BYTES,
                  () -> listChanges(snapshotId),
                  _ -> ENTRY_OVERHEAD_BYTES,
                  _ -> {}));
      listings.addLast(new Listing(snapshotId, changes));
    }
  }

  private SnapshotChanges listChanges(long snapshotId) {
    List<ChangelogSegment> segments = ChangelogSegment.listSegments(table, snapshotId, files);
    long timestampMillis = table.getTimestampMillis(snapshotId);
    if (!segments.isEmpty()) {
      return new SnapshotChanges(segments, null, timestampMillis);
    }
    TableDefinition definition = table.getDefinition();
    return new SnapshotChanges(
        segments,
        definition.history().findSchemaSnapshotId(snapshotId) == snapshotId
            ? definition.revertColumnsTo(snapshotId).schema()
            : null,
        timestampMillis);
  }

  private void requestSegments() {
    while (deliveries.size() < READ_AHEAD_SEGMENT_COUNT) {
      if (!unrequestedSegments.isEmpty()) {
        if (!deliveries.isEmpty() && !canReadAhead(unrequestedSegments.getFirst())) {
          return;
        }
        ChangelogSegment segment = unrequestedSegments.removeFirst();
        Entry<ChangelogSegment.Content> content = acquireContent(segment);
        PackedColumns packedColumns = null;
        if (acceptsPacking && files.includesBuckets(segment.key().buckets())) {
          packedColumns = content.getPackedColumns();
          packedColumns.addReaders(columns, 1);
        }
        deliveries.addLast(
            new Delivery(
                segment.snapshotId(),
                unrequestedSegments.isEmpty(),
                segment.file().getFirstBucket(),
                null,
                content,
                packedColumns));
      } else if (!listings.isEmpty()
          && listings.getFirst().changes().getValue().state() == Future.State.SUCCESS) {
        Listing listing = listings.removeFirst();
        SnapshotChanges changes = listing.changes().getValue().resultNow();
        listing.changes().releaseEntry();
        timer.setTimestamp(listing.snapshotId(), changes.timestampMillis());
        unrequestedSegments.addAll(changes.segments());
        if (changes.segments().isEmpty()) {
          deliveries.addLast(
              new Delivery(listing.snapshotId(), true, 0, changes.newSchema(), null, null));
        }
      } else {
        return;
      }
    }
  }

  private boolean canReadAhead(ChangelogSegment segment) {
    long heldBytes = (long) segment.estimateSizeBytes() + ENTRY_OVERHEAD_BYTES;
    for (Delivery delivery : deliveries) {
      heldBytes += delivery.content() == null ? 0 : delivery.content().getSizeBytes();
    }
    return heldBytes <= cache.getReadAheadBytes(isLive(segment.snapshotId()));
  }

  private Entry<ChangelogSegment.Content> acquireContent(ChangelogSegment segment) {
    boolean isLive = isLive(segment.snapshotId());
    return cache.acquireEntry(
        segment.key(),
        isLive,
        new Loader<>(
            isLive ? WorkClass.INTERACTIVE : WorkClass.BULK,
            (long) segment.estimateSizeBytes() + ENTRY_OVERHEAD_BYTES,
            () -> loadContent(segment, isLive),
            content -> (long) content.memory().capacity() + ENTRY_OVERHEAD_BYTES,
            content -> content.memory().release()));
  }

  private ChangelogSegment.Content loadContent(ChangelogSegment segment, boolean isLive) {
    if (!isLive) {
      context.scheduler().getCommitGate().awaitTurn();
    }
    ChangelogSegment.Content content = segment.loadContent(context.memory());
    context.counters().fetchedChangelogBytes.add(content.memory().capacity());
    return content;
  }

  private WorkClass getWorkClass(Delivery delivery) {
    return isLive(delivery.snapshotId()) ? WorkClass.INTERACTIVE : WorkClass.BULK;
  }

  private boolean isLive(long snapshotId) {
    return latestSnapshotId - snapshotId < LIVE_SNAPSHOT_COUNT;
  }

  /** Sends the next batch of the first delivery, once it is loaded. */
  private CompletableFuture<?> sendDelivery(Delivery delivery) {
    if (delivery.newSchema() != null) {
      deliveries.removeFirst();
      sendSchemaChange(delivery.snapshotId(), delivery.newSchema());
      return READY;
    }
    Entry<ChangelogSegment.Content> entry = delivery.content();
    if (entry != null && !entry.getValue().isDone()) {
      return entry.getValue();
    }
    ChangelogSegment.Content content = entry == null ? null : Futures.join(entry.getValue());
    int batchCount = content == null ? 0 : content.batches().size();
    if (content != null && batchCount > 0 && delivery.packedColumns() != null) {
      CompletableFuture<?> packing =
          delivery
              .packedColumns()
              .requestPacking(
                  context,
                  getWorkClass(delivery),
                  content.memory(),
                  content.batches().get(nextBatchIndex));
      if (packing != null) {
        return packing;
      }
    }
    boolean isLastBatch = nextBatchIndex >= batchCount - 1;
    boolean endsSnapshot = isLastBatch && delivery.endsSnapshot();
    boolean isSent =
        content != null
            && batchCount > 0
            && sendChanges(content, content.batches().get(nextBatchIndex), delivery, endsSnapshot);
    if (unsentChanges != null) {
      return READY;
    }
    if (!isSent && endsSnapshot) {
      sender.sendMetadata(BatchSender.encodeMetadata("end_of_snapshot", delivery.snapshotId()));
    }
    if (endsSnapshot) {
      timer.finishSnapshot(delivery.snapshotId());
    }
    nextBatchIndex = isLastBatch ? 0 : nextBatchIndex + 1;
    if (isLastBatch) {
      releaseDelivery(deliveries.removeFirst());
    }
    return READY;
  }

  /**
   * An Arrow stream has one schema, so the call ends if the change concerns a column that it uses.
   */
  private void sendSchemaChange(long snapshotId, TableSchema newSchema) {
    sender.sendMetadata(
        JsonRequest.encodeJson(buildObject("end_of_snapshot", snapshotId, "schema_changed", true)));
    if (snapshotId > schemaSnapshotId
        && snapshotId < endSnapshotId
        && !createFilter(newSchema).listUsedColumns().equals(filter.listUsedColumns())) {
      throw new FoldlakeException(
          ErrorCode.SCHEMA_CHANGED,
          "table=%s changed columns of this stream; continue with after_snapshot_id=%d"
              .formatted(table.getTableName(), snapshotId));
    }
  }

  /**
   * Sends the selected changes of a batch, and returns false if there are none. Decoding needs a
   * task.
   */
  private boolean sendChanges(
      ChangelogSegment.Content content,
      ChangelogBatch batch,
      Delivery delivery,
      boolean endsSnapshot) {
    if (unsentChanges != null) {
      NonBlocking.checkBlockingAllowed();
      sendNextRows(batch, unsentChanges, delivery, endsSnapshot);
      return true;
    }
    int rowCount = batch.countChanges(files.buckets());
    ChangeFilter.Selection selection = null;
    if (rowCount > 0 && !filter.isEmpty()) {
      NonBlocking.checkBlockingAllowed();
      selection = selectChanges(batch);
      rowCount = selection.getRowCount();
    }
    if (rowCount == 0) {
      return false;
    }
    boolean isWhole = rowCount == batch.countChanges();
    EncodedBatch stored = isWhole && allowsCompression ? batch.selectStoredColumns(columns) : null;
    List<ByteBuf> memories = Collections.nCopies(columns.size(), content.memory());
    if (stored != null && delivery.packedColumns() != null) {
      PackedColumns.BatchView packed =
          delivery.packedColumns().replaceColumns(batch, columns, stored, content.memory());
      stored = packed.batch();
      memories = packed.memories();
    }
    if (stored != null && commitTime == null) {
      sender.sendBatch(
          stored, memories, encodeMetadata(delivery, endsSnapshot, batch.getRowMask()));
    } else if (stored != null && commitTime != null && stored.isCompressed()) {
      sender.sendCopiedBatch(
          commitTime.appendColumn(stored, delivery.snapshotId()),
          encodeMetadata(delivery, endsSnapshot, batch.getRowMask()));
    } else {
      NonBlocking.checkBlockingAllowed();
      sendNextRows(
          batch, selection == null ? selectChanges(batch) : selection, delivery, endsSnapshot);
    }
    context.counters().sentChanges.add(rowCount);
    return true;
  }

  private void sendNextRows(
      ChangelogBatch batch,
      ChangeFilter.Selection selection,
      Delivery delivery,
      boolean endsSnapshot) {
    if (commitTime != null) {
      commitTime.loadTime(delivery.snapshotId());
    }
    HeapGuard.runWithMemory(
        estimatePeakBytes(batch, columns),
        () -> decodeAndSendRows(selection, delivery, endsSnapshot));
  }

  private static long estimatePeakBytes(ChangelogBatch batch, List<ColumnDefinition> columns) {
    return COPY_COUNT * columns.stream().distinct().mapToLong(batch::estimateDecodedBytes).sum();
  }

  private void decodeAndSendRows(
      ChangeFilter.Selection selection, Delivery delivery, boolean endsSnapshot) {
    RowBatch rows = selection.decodeNextRows(columns);
    if (commitTime != null) {
      rows = commitTime.appendColumn(rows, delivery.snapshotId());
    }
    unsentChanges = selection.hasRemainingRows() ? selection : null;
    sender.sendUnsplitRows(
        rows, encodeMetadata(delivery, endsSnapshot && unsentChanges == null, null));
  }

  private byte @Nullable [] encodeMetadata(
      Delivery delivery, boolean endsSnapshot, @Nullable BitSet rowMask) {
    // No value needs escaping.
    StringJoiner fields = new StringJoiner(",", "{", "}").setEmptyValue("");
    if (files.isPartition()) {
      fields.add("\"first_bucket\":" + delivery.fileFirstBucket());
    }
    if (endsSnapshot) {
      fields.add("\"end_of_snapshot\":" + delivery.snapshotId());
    }
    if (rowMask != null) {
      fields.add(
          "\"row_mask\":\"" + Base64.getEncoder().encodeToString(rowMask.toByteArray()) + "\"");
    }
    return fields.length() == 0 ? null : fields.toString().getBytes(StandardCharsets.UTF_8);
  }

  private ChangeFilter.Selection selectChanges(ChangelogBatch batch) {
    DecodedColumnCache decodedColumns = cache.getDecodedColumns();
    if (!isDecoding) {
      isDecoding = true;
      decodedColumns.addReaders(1);
    }
    List<ColumnDefinition> examinedColumns =
        skipsUnchangedUpdates
            ? filter.listUsedColumns()
            : filter.filters().stream().map(ColumnFilter::column).toList();
    return HeapGuard.callWithMemory(
        estimatePeakBytes(batch, examinedColumns),
        () ->
            filter.selectChanges(
                batch,
                column -> decodedColumns.decodeColumn(batch, column),
                batch.selectChanges(files.buckets())));
  }

  private void releaseDelivery(Delivery delivery) {
    if (delivery.packedColumns() != null) {
      delivery.packedColumns().addReaders(columns, -1);
    }
    if (delivery.content() != null) {
      delivery.content().releaseEntry();
    }
  }
}
