package io.foldlake.flink.lookup;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import io.foldlake.common.ChangelogPosition;
import io.foldlake.flink.TableReference;
import io.foldlake.flink.rows.BatchBuilder;
import io.foldlake.flink.rows.BinaryRows;
import io.foldlake.flink.rows.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/**
 * Sends the keys that arrive during one round trip as the next requests, from its own thread. The
 * first reads the latest snapshot. The keys of the others have arrived before it was sent, so any
 * snapshot from that one on has every commit that was acknowledged before them.
 */
final class LookupBatcher {
  /** With keys of 64 KiB, this is the protocol's limit. */
  private static final int MAX_BATCH_KEY_COUNT = 1000;

  private record Request(RowData key, CompletableFuture<Optional<RowData>> future) {}

  /** Bounded by the capacity of Flink's asynchronous operator. */
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();

  private final FoldlakeClient client;
  private final Table table;
  private final LookupSession session;
  private final @Nullable SnapshotPin pin;
  private final BatchBuilder keys;
  private final RowReader rowReader;
  private final List<String> columns;
  private final Thread thread = new Thread(this::serveRequests, "foldlake-lookup");

  /** The thread runs Flink's callbacks of the futures, which can clear its interrupt status. */
  private volatile boolean isClosed;

  LookupBatcher(
      TableReference reference,
      List<String> primaryKey,
      RowType keyRowType,
      RowType rowType,
      @Nullable Long snapshotId,
      String pinName) {
    client = reference.connection().connectClient();
    columns = rowType.getFieldNames();
    try {
      table = reference.openTable(client);
      pin = snapshotId == null ? null : new SnapshotPin(table, pinName, snapshotId);
      session =
          table.openLookupSessionAt(
              snapshotId == null ? null : table.createPosition(snapshotId), columns);
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
    keys =
        new BatchBuilder(
            keyRowType,
            primaryKey.stream().mapToInt(keyRowType::getFieldIndex).toArray(),
            primaryKey,
            /* removalOperation= */ null,
            client.getAllocator());
    rowReader = new RowReader(rowType);
    thread.start();
  }

  CompletableFuture<Optional<RowData>> lookUpRow(RowData key) {
    Request request = new Request(key, new CompletableFuture<>());
    requests.add(request);
    return request.future();
  }

  private void serveRequests() {
    try (client;
        keys;
        session) {
      while (!isClosed) {
        if (pin != null) {
          pin.renewIfDue();
        }
        Request first = requests.poll(SnapshotPin.RENEWAL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        if (first == null) {
          continue;
        }
        List<Request> arrived = new ArrayList<>(List.of(first));
        requests.drainTo(arrived);
        ChangelogPosition minSnapshot = null;
        for (List<Request> batch : Lists.partition(arrived, MAX_BATCH_KEY_COUNT)) {
          if (isClosed) {
            return;
          }
          try {
            long snapshotId = serveBatch(batch, minSnapshot);
            minSnapshot = pin == null ? table.createPosition(snapshotId) : null;
          } catch (RuntimeException e) {
            batch.forEach(request -> request.future().completeExceptionally(e));
          }
        }
      }
    } catch (InterruptedException | CancellationException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the id of the snapshot that was read. */
  private long serveBatch(List<Request> batch, @Nullable ChangelogPosition minSnapshot) {
    keys.clearRows();
    batch.forEach(request -> keys.appendRow(request.key()));
    try (LookupResult result = session.lookUpRows(keys.getBatch(), minSnapshot)) {
      VectorSchemaRoot found = result.rows();
      BinaryRows rows = rowReader.readRows(found);
      IntVector requestIndexes = (IntVector) found.getVector("_request_index");
      for (int index = 0; index < rows.getRowCount(); index++) {
        batch.get(requestIndexes.get(index)).future().complete(Optional.of(rows.getRow(index)));
      }
      batch.forEach(request -> request.future().complete(Optional.empty()));
      return result.snapshotId();
    }
  }

  void closeBatcher() {
    isClosed = true;
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
