package io.foldlake.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer;
import org.apache.arrow.flight.FlightServer;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.NoOpFlightProducer;
import org.apache.arrow.flight.OutboundStreamListener;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Stock Flight servers behind proxies, with one table of one column. A test scripts their streams.
 */
final class ScriptedCluster implements AutoCloseable {
  static final Schema SCHEMA =
      new Schema(
          List.of(Field.notNullable("id", new ArrowType.Int(64, true))),
          Map.of("snapshot_id", "7"));

  /** A stream that a client opened; {@code attempt} counts the streams of all gateways from 0. */
  final class Exchange {
    final int attempt = streamCount.getAndIncrement();
    final FakeGateway gateway;
    final JsonNode request;
    FlightStream input;
    FlightProducer.StreamListener<PutResult> replies;
    OutboundStreamListener output;
    VectorSchemaRoot outputRows;

    Exchange(FakeGateway gateway, byte[] request) {
      this.gateway = gateway;
      this.request = Json.parseValue(request);
    }

    /**
     * Returns the ids up to the next commit marker or the end of a lookup batch, or null at the end
     * of the stream.
     */
    List<Long> readIds() {
      List<Long> ids = new ArrayList<>();
      while (input.next()) {
        ids.addAll(getIds(input.getRoot()));
        if (output != null || input.getLatestMetadata() != null) {
          return ids;
        }
      }
      return null;
    }

    void acknowledgeCommit(long sequence, boolean isDuplicate) {
      acknowledgeCommit(sequence, "duplicate", isDuplicate);
    }

    void acknowledgeCommit(long sequence, String fieldName, Object value) {
      try (ArrowBuf reply =
          copyBytes(
              Json.encodeObject(
                  "sequence",
                  sequence,
                  "snapshot_id",
                  100 + sequence,
                  "commit_index",
                  0,
                  fieldName,
                  value))) {
        replies.onNext(PutResult.metadata(reply));
      }
    }

    void sendRows(List<Long> ids, Object... metadata) {
      outputRows.allocateNew();
      for (int row = 0; row < ids.size(); row++) {
        ((BigIntVector) outputRows.getVector(0)).setSafe(row, ids.get(row));
      }
      outputRows.setRowCount(ids.size());
      output.putNext(metadata.length == 0 ? null : copyBytes(Json.encodeObject(metadata)));
    }
  }

  /** The server's side of a stream. An exception ends the stream with its message. */
  interface Script {
    void serveStream(Exchange exchange) throws Exception;
  }

  final AtomicInteger streamCount = new AtomicInteger();
  final List<FakeGateway> gateways = new ArrayList<>();
  volatile Script script;

  /** Selects, by their type, the actions that end without a reply. */
  volatile Predicate<String> isActionLost = type -> false;

  final AtomicInteger writerEpoch = new AtomicInteger();

  /** Returns the error message for an action of a type, or null to answer it. */
  volatile UnaryOperator<String> findActionError = type -> null;

  /** The reply to {@code locate_buckets}, as indexes of {@link #gateways}. */
  volatile List<Integer> bucketOwners = List.of();

  volatile List<Integer> commitGateways = List.of();
  volatile List<Map<String, Object>> relays = List.of();

  /** Null omits the report, so that no gateway vouches for a silent one. */
  volatile @Nullable List<String> suspectedNodeIds;

  private final BufferAllocator allocator = new RootAllocator();
  private final ExecutorService executor = Executors.newCachedThreadPool();

  ScriptedCluster(int gatewayCount) throws IOException {
    for (int index = 0; index < gatewayCount; index++) {
      gateways.add(new FakeGateway());
    }
  }

  /** Connects to the first gateway, from which the client learns of the others. */
  FoldlakeClient connectClient(Duration retryTimeout) {
    FoldlakeClient client =
        FoldlakeClient.connectTo(
            ClientOptions.forEndpoints(List.of(gateways.get(0).proxy.getEndpoint()))
                .withRetryTimeout(retryTimeout));
    client.getPool().discoverGateways().join();
    return client;
  }

  static List<Long> getIds(VectorSchemaRoot rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(row -> ((BigIntVector) rows.getVector("id")).get(row))
        .toList();
  }

  static List<Long> createRange(long start, long end) {
    return LongStream.range(start, end).boxed().toList();
  }

  static VectorSchemaRoot createRows(FoldlakeClient client, List<Long> ids) {
    return ArrowValues.createBatch(
        SCHEMA, ids.stream().map(List::of).toList(), client.getAllocator());
  }

  private ArrowBuf copyBytes(byte[] bytes) {
    ArrowBuf buffer = allocator.buffer(bytes.length);
    buffer.writeBytes(bytes);
    return buffer;
  }

  @Override
  public void close() throws IOException {
    for (FakeGateway gateway : gateways) {
      gateway.proxy.close();
      gateway.server.shutdown();
    }
    executor.shutdownNow();
  }

  final class FakeGateway extends NoOpFlightProducer {
    final FlightServer server;
    final PausableProxy proxy;
    final AtomicInteger healthCheckCount = new AtomicInteger();
    final List<String> actionTypes = new CopyOnWriteArrayList<>();
    volatile boolean isConnected = true;

    FakeGateway() throws IOException {
      server =
          FlightServer.builder(allocator, Location.forGrpcInsecure("127.0.0.1", 0), this)
              .executor(executor)
              .maxInboundMessageSize(5 << 20)
              .build()
              .start();
      proxy = new PausableProxy(server.getPort());
    }

    @Override
    public void doAction(CallContext context, Action action, StreamListener<Result> listener) {
      actionTypes.add(action.getType());
      if (isActionLost.test(action.getType())) {
        listener.onError(CallStatus.UNAVAILABLE.toRuntimeException());
        return;
      }
      String error = findActionError.apply(action.getType());
      if (error != null) {
        listener.onError(CallStatus.INTERNAL.withDescription(error).toRuntimeException());
        return;
      }
      listener.onNext(
          new Result(
              switch (action.getType()) {
                case "check_health" -> {
                  healthCheckCount.incrementAndGet();
                  yield Json.encodeObject(
                      "connected", isConnected, "suspected_nodes", suspectedNodeIds);
                }
                case "locate_buckets" ->
                    Json.encodeObject(
                        "routing_version",
                        bucketOwners.hashCode(),
                        "bucket_owners",
                        bucketOwners.stream().map(index -> "n" + index).toList(),
                        "partitioned",
                        !bucketOwners.isEmpty(),
                        "relays",
                        relays,
                        "commit_gateways",
                        commitGateways.stream().map(index -> "n" + index).toList());
                case "describe_cluster" ->
                    Json.encodeObject(
                        "nodes",
                        gateways.stream()
                            .map(gateway ->
                                Map.of(
                                    "id",
                                    "n" + gateways.indexOf(gateway),
                                    "endpoint",
                                    gateway.proxy.getEndpoint(),
                                    "roles",
                                    List.of("gateway"),
                                    "alive",
                                    true))
                            .toList());
                case "resume_writer" -> {
                  int expectedEpoch =
                      Json.parseValue(action.getBody()).required("expected_epoch").asInt();
                  boolean isApplied = writerEpoch.compareAndSet(expectedEpoch, expectedEpoch + 1);
                  yield Json.encodeObject(
                      "applied",
                      isApplied,
                      "writer_epoch",
                      writerEpoch.get(),
                      "writer",
                      Map.of("sequence", 0, "snapshot_id", 0));
                }
                case "set_consumer" -> Json.encodeObject("applied", true, "version", 1);
                case "recover_tables" -> Json.encodeObject("tables", List.of());
                case "list_tables" ->
                    Json.encodeObject("tables", List.of(Map.of("table", "t", "table_id", "1")));
                default ->
                    Json.encodeObject(
                        "table",
                        "t",
                        "table_id",
                        "1",
                        "snapshot_id",
                        7,
                        "bucket_count",
                        4,
                        "columns",
                        List.of(Map.of("name", "id", "type", "int64")),
                        "primary_key",
                        List.of("id"));
              }));
      listener.onCompleted();
    }

    @Override
    public Runnable acceptPut(
        CallContext context, FlightStream input, StreamListener<PutResult> replies) {
      return () -> {
        Exchange exchange = new Exchange(this, input.getDescriptor().getCommand());
        exchange.input = input;
        exchange.replies = replies;
        runScript(exchange, replies::onCompleted, replies::onError);
      };
    }

    @Override
    public void getStream(CallContext context, Ticket ticket, ServerStreamListener output) {
      serveRows(new Exchange(this, ticket.getBytes()), output);
    }

    @Override
    public void doExchange(CallContext context, FlightStream input, ServerStreamListener output) {
      Exchange exchange = new Exchange(this, input.getDescriptor().getCommand());
      exchange.input = input;
      serveRows(exchange, output);
    }

    private void serveRows(Exchange exchange, ServerStreamListener output) {
      try (VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA, allocator)) {
        exchange.output = output;
        exchange.outputRows = rows;
        output.start(rows);
        runScript(exchange, output::completed, output::error);
      }
    }

    private void runScript(Exchange exchange, Runnable onSuccess, Consumer<Throwable> onFailure) {
      try {
        script.serveStream(exchange);
        onSuccess.run();
      } catch (Exception e) {
        onFailure.accept(
            CallStatus.INTERNAL
                .withDescription(String.valueOf(e.getMessage()))
                .toRuntimeException());
      }
    }
  }
}
