package io.foldlake.client;

import io.foldlake.common.ChangelogPosition;
import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.arrow.vector.util.VectorSchemaRootAppender;
import org.jspecify.annotations.Nullable;

/**
 * Looks up rows by primary key on long-lived exchanges, each with up to 64 requests in flight. Keys
 * that have one owner go to that node. Unless it is given a snapshot or a minimum, a lookup sees
 * every commit acknowledged before it began.
 *
 * <p>Thread-safe. Callbacks of the futures must not wait for the session.
 */
public final class LookupSession implements AutoCloseable {
  private final Table table;
  private final @Nullable Long snapshotId;
  private final @Nullable List<String> columns;
  private final BucketLocator locator;

  private final Map<Route, Exchange> exchanges = new HashMap<>();

  private boolean isClosed;

  /** What the requests of one exchange share. A null {@code gateway} stands for any. */
  private record Route(@Nullable Gateway gateway, boolean hasMinSnapshot) {}

  LookupSession(Table table, @Nullable Long snapshotId, @Nullable List<String> columns) {
    this.table = table.copyHandle();
    this.snapshotId = snapshotId;
    this.columns = columns;
    this.locator = new BucketLocator(this.table, Duration.ofSeconds(4));
  }

  /**
   * Looks up one key, given as values in key order, and returns the row as {@link ArrowValues}
   * reads it.
   */
  public Optional<Map<String, @Nullable Object>> lookUpRow(Object... keyValues) {
    return lookUpRecentRow(null, keyValues);
  }

  /**
   * As {@link #lookUpRow}, with the {@code minSnapshot} of {@link #lookUpRows(VectorSchemaRoot,
   * ChangelogPosition)}.
   */
  public Optional<Map<String, @Nullable Object>> lookUpRecentRow(
      @Nullable ChangelogPosition minSnapshot, Object... keyValues) {
    try (VectorSchemaRoot keys =
            ArrowValues.createBatch(
                table.getKeySchema(), List.of(Arrays.asList(keyValues)), table.getAllocator());
        LookupResult result = lookUpRows(keys, minSnapshot)) {
      if (result.rows().getRowCount() == 0) {
        return Optional.empty();
      }
      Map<String, @Nullable Object> row = ArrowValues.readRow(result.rows(), 0);
      row.remove("_request_index");
      return Optional.of(row);
    }
  }

  /** Looks up a batch of the key columns in one snapshot. */
  public LookupResult lookUpRows(VectorSchemaRoot keys) {
    return lookUpRows(keys, null);
  }

  /**
   * Looks up a batch in any one published snapshot from {@code minSnapshot} on, which saves the
   * gateway its call to the coordinator. Null selects the session's snapshot.
   */
  public LookupResult lookUpRows(VectorSchemaRoot keys, @Nullable ChangelogPosition minSnapshot) {
    CompletableFuture<LookupResult> future = lookUpRowsAsync(keys, minSnapshot);
    try {
      return UnaryCall.awaitResult(future);
    } catch (CancellationException e) {
      var unused = future.thenAccept(LookupResult::close);
      throw e;
    }
  }

  /**
   * Starts a lookup. The keys are copied before the method returns. Blocks while its exchange has
   * 64 lookups in flight.
   */
  public CompletableFuture<LookupResult> lookUpRowsAsync(VectorSchemaRoot keys) {
    return lookUpRowsAsync(keys, null);
  }

  /** Starts {@link #lookUpRows(VectorSchemaRoot, ChangelogPosition)}. */
  public CompletableFuture<LookupResult> lookUpRowsAsync(
      VectorSchemaRoot keys, @Nullable ChangelogPosition minSnapshot) {
    TableWriter.checkRows(keys);
    Long minSnapshotId = table.resolveOptionalPosition(minSnapshot);
    if (minSnapshotId != null && snapshotId != null) {
      throw FoldlakeException.invalidArgument(
          "a session of snapshot_id=%d takes no min_snapshot_id=%d", snapshotId, minSnapshotId);
    }
    return submitKeys(
        findOwnerGateway(keys), keys.getSchema(), MessageEncoder.encodeBatch(keys), minSnapshotId);
  }

  private CompletableFuture<LookupResult> submitKeys(
      @Nullable Gateway gateway, Schema schema, byte[] batch, @Nullable Long minSnapshotId) {
    byte[] message =
        minSnapshotId == null
            ? batch
            : MessageEncoder.addMetadata(
                batch, Json.encodeObject("min_snapshot_id", minSnapshotId));
    return selectExchange(new Route(gateway, minSnapshotId != null))
        .pipeline
        .submitRequest(schema, List.of(message), false);
  }

  private synchronized Exchange selectExchange(Route route) {
    if (isClosed) {
      throw new IllegalStateException("The lookup session is closed");
    }
    return exchanges.computeIfAbsent(route, Exchange::new);
  }

  /** Returns null for keys of several owners: they need one snapshot, which a gateway provides. */
  private @Nullable Gateway findOwnerGateway(VectorSchemaRoot keys) {
    List<String> owners = listOwners();
    String commonOwner = null;
    for (int row = 0; row < keys.getRowCount() && !owners.isEmpty(); row++) {
      int bucket = KeyBuckets.findBucket(keys, row, table.getPrimaryKey(), owners.size());
      if (bucket < 0 || (row > 0 && !owners.get(bucket).equals(commonOwner))) {
        return null;
      }
      commonOwner = owners.get(bucket);
    }
    return commonOwner == null ? null : table.getPool().findConnectedGateway(commonOwner);
  }

  private synchronized List<String> listOwners() {
    return locator.getLocations(null).lookupNodes();
  }

  /** Waits for the lookups in flight and ends the exchanges. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    for (Exchange exchange : exchanges.values()) {
      exchange.pipeline.closePipeline();
      exchange.decoder.close();
    }
  }

  private final class Exchange implements RequestPipeline.Protocol<LookupResult> {
    private final Route route;
    private final RequestPipeline<LookupResult> pipeline;
    private final BatchDecoder decoder = new BatchDecoder(table.getAllocator());
    private final List<FlightMessage> replyBatches = new ArrayList<>();
    private Schema receivedSchema = new Schema(List.of());
    private Schema replySchema = receivedSchema;

    Exchange(Route route) {
      this.route = route;
      pipeline = new RequestPipeline<>(table.getPool(), FlightMethod.DO_EXCHANGE, this, 0);
    }

    @Override
    public @Nullable Gateway findPreferredGateway(long requestBytes) {
      return route.gateway();
    }

    @Override
    public byte[] encodeCommand(long sequence) {
      replyBatches.clear();
      return table.encodeRequest(
          "op",
          "lookup",
          "snapshot_id",
          snapshotId,
          "min_snapshot_id",
          route.hasMinSnapshot() ? 0 : null,
          "columns",
          columns,
          "schema_snapshot_id",
          table.getSchemaSnapshotId());
    }

    @Override
    public @Nullable LookupResult decodeReply(long sequence, byte[] bytes) {
      FlightMessage message = FlightMessage.parseMessage(bytes);
      Schema received = message.getSchema();
      if (received != null) {
        receivedSchema = received;
        replySchema = new Schema(received.getFields());
      }
      if (message.getRowCount() > 0) {
        replyBatches.add(message);
      }
      if (!message.metadata().has("snapshot_id")) {
        return null;
      }
      table.getReadColumns().recordSchema(receivedSchema);
      VectorSchemaRoot rows = VectorSchemaRoot.create(replySchema, table.getAllocator());
      if (replyBatches.size() == 1) {
        decoder.loadBatch(replyBatches.get(0), rows);
      } else if (replyBatches.size() > 1) {
        rows.allocateNew();
        try (VectorSchemaRoot part = VectorSchemaRoot.create(replySchema, table.getAllocator())) {
          for (FlightMessage batch : replyBatches) {
            decoder.loadBatch(batch, part);
            VectorSchemaRootAppender.append(rows, part);
          }
        }
      }
      replyBatches.clear();
      return new LookupResult(message.metadata().get("snapshot_id").asLong(), rows);
    }

    @Override
    public FoldlakeException createError(
        long sequence, long failedSequence, CallFailure failure, boolean isOutcomeUnknown) {
      return failure.createException();
    }

    @Override
    public void discardResult(LookupResult result) {
      result.close();
    }

    @Override
    public boolean isFailureFinal() {
      return false;
    }
  }
}
