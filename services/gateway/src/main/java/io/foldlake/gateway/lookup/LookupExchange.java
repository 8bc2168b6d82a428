package io.foldlake.gateway.lookup;

import io.foldlake.changelog.arrow.ByteRange;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.gateway.arrow.BatchSender;
import io.foldlake.gateway.arrow.RowDecoder;
import io.foldlake.gateway.call.CallListener;
import io.foldlake.gateway.call.FlightCall;
import io.foldlake.gateway.call.FlightData;
import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.gateway.call.MessageSource;
import io.foldlake.gateway.call.StreamPump;
import io.foldlake.gateway.filter.ColumnBinding;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code lookup}. Request batches are looked up concurrently and answered in order. Keys are
 * received ahead of the replies, so that a client can write many batches before it reads.
 */
public final class LookupExchange implements CallListener, MessageSource {
  /** The most input that is decoded on an event loop. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  private static final int MAX_REQUEST_BYTES = 64 << 20;
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final String MIN_SNAPSHOT_ID = "min_snapshot_id";
  private static final int MAX_METADATA_BYTES = 512;
  private static final int PART_OVERHEAD_BYTES = 512;
  private static final int PART_KEY_COUNT = 8192;
  private static final int MAX_RUNNING_PART_COUNT = 128;
  private static final int MAX_RUNNING_KEY_COUNT = 4 * PART_KEY_COUNT;
  private static final ColumnDefinition REQUEST_INDEX =
      new ColumnDefinition(0, "_request_index", ColumnType.of(ColumnType.Kind.INT32), false);

  /**
   * Consecutive keys of one request batch.
   *
   * @param batchSnapshotId the snapshot of the batch, which its first part determines
   */
  private record Part(
      RowBatch keys,
      int firstIndex,
      boolean isLast,
      @Nullable Long minSnapshotId,
      CompletableFuture<Long> batchSnapshotId) {
    long getSizeBytes() {
      return keys.getSizeBytes() + PART_OVERHEAD_BYTES;
    }
  }

  /** A part whose lookup has started. */
  private record RunningPart(Part part, CompletableFuture<TableHandle.LookupResponse> response) {}

  private final GatewayContext context;
  private final FlightCall call;
  private final TableHandle table;
  private final @Nullable Long snapshotId;
  private final @Nullable Long minSnapshotId;
  private final ColumnBinding binding;
  private final List<ColumnDefinition> selectedColumns;
  private final List<ColumnDefinition> keyColumns;
  private final RowDecoder decoder;
  private final BatchSender sender;
  private final StreamPump pump;
  private final Queue<Part> queued = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Deque<RunningPart> running = new ArrayDeque<>();

  /** The pins of the started batches that have several parts, in order. */
  private final Deque<CompletableFuture<SnapshotReader>> pins = new ArrayDeque<>();

  private final Set<CompletableFuture<?>> unansweredLookups = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<?> signal = new CompletableFuture<>();
  private volatile boolean isInputEnded;
  private volatile @Nullable RuntimeException inputFailure;
  private int runningKeyCount;
  private TableSchema schema;
  private List<Integer> columnIndexes;

  public LookupExchange(GatewayContext context, FlightCall call, JsonRequest request) {
    request.allowFields(
        "snapshot_id", MIN_SNAPSHOT_ID, "columns", ColumnBinding.SCHEMA_SNAPSHOT_ID);
    this.context = context;
    this.call = call;
    this.snapshotId = request.findSnapshotId("snapshot_id");
    this.minSnapshotId = request.findSnapshotId(MIN_SNAPSHOT_ID);
    if (minSnapshotId != null && snapshotId != null) {
      throw FoldlakeException.invalidArgument(
          "give snapshot_id=%d or min_snapshot_id=%d, not both", snapshotId, minSnapshotId);
    }
    if (minSnapshotId != null && request.findString("table_id") == null) {
      throw FoldlakeException.invalidArgument("min_snapshot_id=%d needs table_id", minSnapshotId);
    }
    this.table = context.openTable(call, request);
    GatewayContext.checkSnapshotId(table, request);
    TableDefinition naming =
        ColumnBinding.findNamingDefinition(table, table.getDefinition(), request, snapshotId);
    TableDefinition latest = table.getDefinition();
    this.schema = (snapshotId == null ? latest : latest.revertColumnsTo(snapshotId)).schema();
    this.binding = new ColumnBinding(naming, request);
    this.columnIndexes = binding.selectIndexes(schema);
    this.selectedColumns = binding.selectColumns(schema);
    // Widening keeps the encoding of a key, so the latest types serve every snapshot.
    this.keyColumns =
        naming.schema().getKeyColumns().stream()
            .map(key ->
                new ColumnDefinition(
                    key.fieldId(),
                    key.name(),
                    binding.getColumn(key.name(), latest.schema()).type(),
                    false))
            .toList();
    this.decoder =
        new RowDecoder(
            new TableSchema(keyColumns, IntStream.range(0, keyColumns.size()).boxed().toList()),
            false,
            call::reserveBytes);
    decoder.chargeDictionariesTo(call::retainBytes);
    List<ColumnDefinition> columns =
        Stream.concat(selectedColumns.stream(), Stream.of(REQUEST_INDEX)).toList();
    this.sender =
        new BatchSender(
            call,
            context.memory(),
            columns,
            Map.of(ColumnBinding.FIELD_IDS, ColumnBinding.formatFieldIds(selectedColumns)));
    // Nothing here blocks, so a reply is sent by the thread that completes its lookup.
    this.pump = new StreamPump(call, this);
    call.allowInlineEvents(MAX_INLINE_BYTES);
  }

  @Override
  public void onMessage(ByteRange message) {
    if (isInputEnded) {
      return;
    }
    try {
      receiveKeys(FlightData.parseMessage(message));
    } catch (RuntimeException e) {
      inputFailure = e;
      isInputEnded = true;
    }
    signalProgress();
  }

  @Override
  public void onHalfClose() {
    isInputEnded = true;
    signalProgress();
  }

  @Override
  public void onReady() {
    pump.wakeUp();
  }

  @Override
  public void onClose() {
    pump.wakeUp();
  }

  @Override
  public boolean isAcceptingInput() {
    return queuedBytes.get() < MAX_QUEUED_BYTES;
  }

  @Override
  public boolean hasUnansweredRequests() {
    return queuedBytes.get() > 0;
  }

  @Override
  public @Nullable CompletableFuture<?> sendNext() {
    // The signal is renewed before the state is examined, so that no event is missed.
    signal = new CompletableFuture<>();
    boolean wasInputEnded = isInputEnded;
    while (!queued.isEmpty()
        && running.size() < MAX_RUNNING_PART_COUNT
        && runningKeyCount < MAX_RUNNING_KEY_COUNT) {
      startLookup(queued.remove());
    }
    if (running.isEmpty() && wasInputEnded) {
      if (inputFailure != null) {
        throw inputFailure;
      }
      return null;
    }
    if (running.isEmpty() || !running.getFirst().response().isDone()) {
      return signal;
    }
    RunningPart finished = running.removeFirst();
    TableHandle.LookupResponse response = Futures.join(finished.response());
    sendReply(finished.part(), response);
    if (finished.part().isLast() && finished.part().firstIndex() > 0) {
      releaseOldestPin();
    }
    call.retainBytes(-finished.part().getSizeBytes() - response.result().rows().getSizeBytes());
    runningKeyCount -= finished.part().keys().rowCount();
    if (queuedBytes.getAndAdd(-finished.part().getSizeBytes()) >= MAX_QUEUED_BYTES) {
      call.requestMessages();
    }
    return READY;
  }

  @Override
  public void close() {
    queued.clear();
    running.clear();
    unansweredLookups.forEach(lookup -> lookup.cancel(false));
    while (!pins.isEmpty()) {
      releaseOldestPin();
    }
  }

  private void releaseOldestPin() {
    var _ = pins.removeFirst().thenAccept(SnapshotReader::close);
  }

  /** Returns the exchange's minimum, which the metadata of a batch can raise for that batch. */
  private @Nullable Long findMinSnapshotId(ByteRange metadata) {
    if (minSnapshotId == null || metadata.getLength() == 0) {
      return minSnapshotId;
    }
    if (metadata.getLength() > MAX_METADATA_BYTES) {
      throw FoldlakeException.limitExceeded(
          "the metadata of a lookup batch exceeds limit_bytes=%d", MAX_METADATA_BYTES);
    }
    return Math.max(
        minSnapshotId,
        JsonRequest.parseRequest(metadata.copyToArray())
            .allowFields(MIN_SNAPSHOT_ID)
            .getSnapshotId(MIN_SNAPSHOT_ID));
  }

  private void receiveKeys(FlightData data) {
    Long batchMinSnapshotId = findMinSnapshotId(data.metadata());
    List<RowBatch> slices = new ArrayList<>();
    AtomicLong requestBytes = new AtomicLong();
    boolean isRequest =
        decoder.decodeMessage(
            data,
            batch -> {
              RowBatch keys = batch.rows();
              if (requestBytes.addAndGet(keys.getSizeBytes()) > MAX_REQUEST_BYTES) {
                throw FoldlakeException.limitExceeded(
                    "the keys of one lookup batch exceed limit_bytes=%d", MAX_REQUEST_BYTES);
              }
              for (int from = 0; from < keys.rowCount(); from += PART_KEY_COUNT) {
                addSlice(
                    slices, keys.sliceRows(from, Math.min(keys.rowCount(), from + PART_KEY_COUNT)));
              }
            });
    if (!isRequest && minSnapshotId != null && data.metadata().getLength() > 0) {
      throw FoldlakeException.invalidArgument(
          "the metadata with min_snapshot_id=%d must be on a batch of keys", batchMinSnapshotId);
    }
    if (isRequest && slices.isEmpty()) {
      addSlice(slices, BatchSender.createEmptyBatch(keyColumns));
    }
    CompletableFuture<Long> batchSnapshotId = new CompletableFuture<>();
    int firstIndex = 0;
    for (int index = 0; index < slices.size(); index++) {
      Part part =
          new Part(
              slices.get(index),
              firstIndex,
              index == slices.size() - 1,
              batchMinSnapshotId,
              batchSnapshotId);
      firstIndex += part.keys().rowCount();
      queuedBytes.addAndGet(part.getSizeBytes());
      queued.add(part);
    }
  }

  private void addSlice(List<RowBatch> slices, RowBatch keys) {
    call.retainBytes(keys.getSizeBytes() + PART_OVERHEAD_BYTES);
    slices.add(keys);
  }

  private void startLookup(Part part) {
    CompletableFuture<TableHandle.LookupResponse> response =
        (part.firstIndex() == 0
                ? lookUpFirstPart(part)
                : part.batchSnapshotId().thenCompose(id -> requestRows(id, part.keys())))
            .thenApply(this::retainRows);
    running.addLast(new RunningPart(part, response));
    runningKeyCount += part.keys().rowCount();
    context.counters().lookedUpKeys.add(part.keys().rowCount());
    var _ =
        response.whenComplete((result, _) -> {
          if (result != null) {
            part.batchSnapshotId().complete(result.snapshotId());
          }
          signal.complete(null);
        });
  }

  private CompletableFuture<TableHandle.LookupResponse> lookUpFirstPart(Part part) {
    Long minId = part.minSnapshotId();
    if (part.isLast()) {
      return minId == null
          ? requestRows(snapshotId, part.keys())
          : trackLookup(table.lookUpRecentRows(minId, part.keys()));
    }
    pins.addLast(context.scheduler().submit(() -> table.openSnapshotLazily(snapshotId)));
    return pins.getLast()
        .thenCompose(reader ->
            requestRows(
                Math.max(reader.getSnapshot().getSnapshotId(), minId == null ? 0 : minId),
                part.keys()));
  }

  private CompletableFuture<TableHandle.LookupResponse> requestRows(
      @Nullable Long requestedSnapshotId, RowBatch keys) {
    return trackLookup(table.lookUpRows(requestedSnapshotId, keys));
  }

  /** Has a lookup cancelled if the call ends while it is queued. */
  @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
  private CompletableFuture<TableHandle.LookupResponse> trackLookup(
      CompletableFuture<TableHandle.LookupResponse> lookup) {
    unansweredLookups.add(lookup);
    var _ = lookup.whenComplete((_, _) -> unansweredLookups.remove(lookup));
    return lookup;
  }

  /** Rows wait here while the client does not read. Throws, which drops them, at a limit. */
  private TableHandle.LookupResponse retainRows(TableHandle.LookupResponse response) {
    call.retainBytes(response.result().rows().getSizeBytes());
    return response;
  }

  /** Continues in another schema if the columns of the reply stay the same. */
  private void adoptSchema(TableHandle.LookupResponse response) {
    if (!binding.selectColumns(response.schema()).equals(selectedColumns)) {
      throw new FoldlakeException(
          ErrorCode.SCHEMA_CHANGED,
          "table=%s has other columns in snapshot_id=%d; start a new exchange"
              .formatted(table.getTableName(), response.snapshotId()));
    }
    columnIndexes = binding.selectIndexes(response.schema());
  }

  private void sendReply(Part part, TableHandle.LookupResponse response) {
    if (!response.schema().equals(schema)) {
      adoptSchema(response);
    }
    // An equal schema is kept too, so that the next comparison is by identity.
    schema = response.schema();
    RowBatch rows = response.result().rows();
    byte[] metadata =
        part.isLast() ? BatchSender.encodeMetadata("snapshot_id", response.snapshotId()) : null;
    if (rows.rowCount() > 0) {
      long[] requestIndexes = new long[rows.rowCount()];
      Arrays.setAll(
          requestIndexes,
          row -> part.firstIndex() + (long) response.result().requestIndexes()[row]);
      List<Column> columns = new ArrayList<>(columnIndexes.size() + 1);
      for (int columnIndex : columnIndexes) {
        columns.add(rows.columns().get(columnIndex));
      }
      columns.add(new LongColumn(rows.rowCount(), requestIndexes, null));
      sender.sendRows(new RowBatch(rows.rowCount(), columns), metadata);
    } else if (metadata != null) {
      sender.sendMetadata(metadata);
    }
  }

  private void signalProgress() {
    signal.complete(null);
    pump.wakeUp();
  }
}
