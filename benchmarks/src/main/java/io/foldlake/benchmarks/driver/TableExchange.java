package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.metrics.Json;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An exchange through a table of the cluster under test, so that drivers need no other channel. A
 * value is JSON, split into rows that one commit writes, and is read by polling lookups.
 */
public final class TableExchange implements Exchange, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableExchange.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final int BEACON_COUNT = 21;
  private static final long BEACON_INTERVAL_MILLIS = 100;
  private static final Duration BEACON_TIMEOUT = Duration.ofMinutes(2);
  private static final String FAILURE = "failure";
  private static final ArrowType INT32 = new ArrowType.Int(32, true);
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              Field.notNullable("name", ArrowType.Utf8.INSTANCE),
              Field.notNullable("driver_index", INT32),
              Field.notNullable("chunk_index", INT32),
              Field.notNullable("chunk", ArrowType.Binary.INSTANCE)));

  private final FoldlakeClient client;
  private final DriverId driverId;
  private final Duration timeout;
  private final Table table;
  private final LookupSession lookups;

  /** Joins the run with that id. {@code timeout} bounds each wait for another driver. */
  public TableExchange(FoldlakeClient client, String runId, DriverId driverId, Duration timeout)
      throws IOException {
    this.client = client;
    this.driverId = driverId;
    this.timeout = timeout;
    table = openOrCreateTable(client, "bench_" + runId);
    lookups = table.openLookupSession();
    if (readValue("joined", driverId.index()) != null) {
      lookups.close();
      throw FoldlakeException.invalidArgument(
          "driver_index=%d has already joined run_id=%s; choose a new run id",
          driverId.index(), runId);
    }
    publishValue("joined", true);
  }

  private static Table openOrCreateTable(FoldlakeClient client, String name) {
    try {
      return client.createTable(
          name, SCHEMA, List.of("name", "driver_index", "chunk_index"), 1, Map.of());
    } catch (FoldlakeException refusal) {
      // A retried creation that finds the table cannot tell which driver created it.
      if (refusal.getCode() != ErrorCode.TABLE_EXISTS
          && refusal.getCode() != ErrorCode.COMMIT_UNKNOWN) {
        throw refusal;
      }
      return client.openTable(name);
    }
  }

  @Override
  public DriverId getDriverId() {
    return driverId;
  }

  @Override
  public void publishValue(String name, Object value) throws IOException {
    commitValue(name, driverId.index(), value);
  }

  /** The last chunk is the first that is shorter than {@link #CHUNK_BYTES}. */
  private void commitValue(String name, int driverIndex, Object value) throws IOException {
    byte[] json = Json.MAPPER.writeValueAsBytes(value);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int start = 0; start <= json.length; start += CHUNK_BYTES) {
      rows.add(
          List.of(
              name,
              driverIndex,
              rows.size(),
              Arrays.copyOfRange(json, start, Math.min(json.length, start + CHUNK_BYTES))));
    }
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot batch = ArrowValues.createBatch(SCHEMA, rows, client.getAllocator())) {
      writer.commitRows(batch);
    }
  }

  private byte @Nullable [] readValue(String name, int driverIndex) {
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    for (int chunkIndex = 0; json.size() == chunkIndex * CHUNK_BYTES; chunkIndex++) {
      Optional<Map<String, @Nullable Object>> row =
          lookups.lookUpRow(name, driverIndex, chunkIndex);
      if (row.isEmpty()) {
        return null;
      }
      json.writeBytes((byte[]) requireNonNull(row.get().get("chunk")));
    }
    return json.toByteArray();
  }

  @Override
  public <T> T awaitValue(String name, int driverIndex, Class<T> type)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      byte[] json = readValue(name, driverIndex);
      if (json != null) {
        return Json.MAPPER.readValue(json, type);
      }
      byte[] failure = readValue(FAILURE, 0);
      if (failure != null) {
        throw new IOException(Json.MAPPER.readValue(failure, String.class));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    throw new IOException(
        "Timed out waiting for a driver: driver_index=%d step=%s timeout_seconds=%d"
            .formatted(driverIndex, name, timeout.toSeconds()));
  }

  /**
   * Every driver notes when the same commits reach its changelog reader; the median difference is
   * the offset.
   */
  @Override
  public long measureClockOffset(String name) throws IOException, InterruptedException {
    long[] arrivals = new long[BEACON_COUNT];
    try (ChangelogReader reader =
            table.openChangelogReader(
                ChangelogRequest.startAfter(
                        table.createPosition(table.describeTable().snapshotId()))
                    .withColumns(List.of("name")));
        TaskGroup tasks = new TaskGroup()) {
      CompletableFuture<Void> listening =
          tasks.startTask("beacon-reader", () -> recordArrivals(reader, name + "/", arrivals));
      awaitBarrier(name + "-listening");
      for (int i = 0; driverId.isLeader() && i < BEACON_COUNT; i++) {
        Thread.sleep(BEACON_INTERVAL_MILLIS);
        publishValue(name + "/" + i, true);
      }
      tasks.awaitTasks("the clock beacons", List.of(listening), BEACON_TIMEOUT);
    }
    long[] reference = broadcastValue(name, long[].class, () -> arrivals);
    return IntStream.range(0, BEACON_COUNT)
        .mapToLong(i -> arrivals[i] - reference[i])
        .sorted()
        .toArray()[BEACON_COUNT / 2];
  }

  private static void recordArrivals(ChangelogReader reader, String prefix, long[] arrivals) {
    int arrivalCount = 0;
    while (arrivalCount < arrivals.length) {
      VectorSchemaRoot rows = requireNonNull(reader.readBatch()).rows();
      long nowMicros = RunClock.getLocalMicros();
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (String.valueOf(rows.getVector("name").getObject(row)).startsWith(prefix)) {
          arrivals[arrivalCount++] = nowMicros;
        }
      }
    }
  }

  @Override
  public void publishFailure(String message) {
    try {
      if (readValue(FAILURE, 0) == null) {
        commitValue(FAILURE, 0, "driver_index=%d failed: %s".formatted(driverId.index(), message));
      }
    } catch (IOException | FoldlakeException failure) {
      LOG.warn("Could not tell the other drivers of the failure: {}", failure.getMessage());
    }
  }

  @Override
  public void finishExchange() throws IOException, InterruptedException {
    try {
      publishValue("finished", true);
    } catch (FoldlakeException failure) {
      // Driver 0 can see this commit and drop the table before the acknowledgement arrives.
      if (driverId.isLeader()) {
        throw failure;
      }
    }
    if (driverId.isLeader()) {
      awaitValues("finished", Boolean.class);
      table.dropTable();
    }
  }

  @Override
  public void close() {
    lookups.close();
  }
}
