package io.foldlake.client;

import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.arrow.vector.util.VectorSchemaRootAppender;
import org.jspecify.annotations.Nullable;

/**
 * Looks up rows by primary key on long-lived exchanges, each with up to 64 requests in flight. A
 * single key goes to the node that owns it. Unless the session reads a fixed snapshot, a lookup
 * sees every commit acknowledged before it began.
 *
 * <p>Thread-safe. Callbacks of the futures must not wait for the session.
 */
public final class LookupSession implements AutoCloseable {
  private final Table table;
  private final @Nullable Long snapshotId;
  private final @Nullable List<String> columns;
  private final BucketLocator locator;

  /** By the gateway of an owner; the empty key stands for any gateway. */
  private final Map<Optional<Gateway>, Exchange> exchanges = new HashMap<>();

  private boolean isClosed;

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
    try (VectorSchemaRoot keys =
            ArrowValues.createBatch(
                table.getKeySchema(), List.of(Arrays.asList(keyValues)), table.getAllocator());
        LookupResult result = lookUpRows(keys)) {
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
    CompletableFuture<LookupResult> future = lookUpRowsAsync(keys);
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
    TableWriter.checkRows(keys);
    return selectExchange(keys)
        .pipeline
        .submitRequest(keys.getSchema(), List.of(MessageEncoder.encodeBatch(keys)), false);
  }

  private synchronized Exchange selectExchange(VectorSchemaRoot keys) {
    if (isClosed) {
      throw new IllegalStateException("The lookup session is closed");
    }
    return exchanges.computeIfAbsent(
        Optional.ofNullable(findOwnerGateway(keys)), gateway -> new Exchange(gateway.orElse(null)));
  }

  /** Several keys need one snapshot of several owners, which a gateway provides. */
  private @Nullable Gateway findOwnerGateway(VectorSchemaRoot keys) {
    List<String> owners =
        keys.getRowCount() == 1 ? locator.getLocations(null).lookupNodes() : List.of();
    int bucket =
        owners.isEmpty() ? -1 : KeyBuckets.findBucket(keys, table.getPrimaryKey(), owners.size());
    return bucket < 0 ? null : table.getPool().findConnectedGateway(owners.get(bucket));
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
    private final @Nullable Gateway gateway;
    private final RequestPipeline<LookupResult> pipeline;
    private final BatchDecoder decoder = new BatchDecoder(table.getAllocator());
    private final List<FlightMessage> replyBatches = new ArrayList<>();
    private Schema replySchema = new Schema(List.of());

    Exchange(@Nullable Gateway gateway) {
      this.gateway = gateway;
      pipeline = new RequestPipeline<>(table.getPool(), FlightMethod.DO_EXCHANGE, this, 0);
    }

    @Override
    public @Nullable Gateway findPreferredGateway(long requestBytes) {
      return gateway;
    }

    @Override
    public byte[] encodeCommand(long sequence) {
      replyBatches.clear();
      return table.encodeRequest(
          "op",
          "lookup",
          "snapshot_id",
          snapshotId,
          "columns",
          columns,
          "schema_snapshot_id",
          table.getSchemaSnapshotId());
    }

    @Override
    public @Nullable LookupResult decodeReply(long sequence, byte[] bytes) {
      FlightMessage message = FlightMessage.parseMessage(bytes);
      replySchema = Objects.requireNonNullElse(message.getSchema(), replySchema);
      if (message.getRowCount() > 0) {
        replyBatches.add(message);
      }
      if (!message.metadata().has("snapshot_id")) {
        return null;
      }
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
