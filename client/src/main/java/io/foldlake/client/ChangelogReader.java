package io.foldlake.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of a table in snapshot order, without gaps or duplicates. When its gateway
 * fails, it continues through another one at the next undelivered row, also inside a snapshot. Not
 * thread-safe; an interrupt ends a wait.
 *
 * <p>The changes of a busy table come from the nodes that wrote them, on a stream each. They are
 * merged into the order of a single stream.
 */
public final class ChangelogReader implements AutoCloseable {
  private final Table table;
  private final ChangelogRequest request;
  private final BucketLocator locator;
  private final BatchLoader loader;
  private final List<ChangelogPartition> partitions = new ArrayList<>();

  /** The partitions that have not finished the snapshot after {@link #position}. */
  private final PriorityQueue<ChangelogPartition> unfinished =
      new PriorityQueue<>(Comparator.comparingInt(ChangelogPartition::getNextFirstBucket));

  private final long schemaSnapshotId;
  private long position;
  private Schema schema;
  private boolean isClosed;

  ChangelogReader(Table table, ChangelogRequest request) {
    this.table = table;
    this.request = request;
    this.position = request.afterSnapshotId();
    this.schemaSnapshotId =
        Objects.requireNonNullElse(
            request.schemaSnapshotId(),
            Math.min(
                table.getSchemaSnapshotId(),
                Objects.requireNonNullElse(request.endSnapshotId(), Long.MAX_VALUE)));
    this.locator = new BucketLocator(table, Duration.ofSeconds(2));
    this.loader = new BatchLoader(table.getAllocator());
    try {
      locator.awaitLocations(position);
      startSnapshot();
      schema = partitions.get(0).awaitSchema();
    } catch (RuntimeException e) {
      partitions.forEach(ChangelogPartition::close);
      throw e;
    }
  }

  /** Follows the owners of the buckets, which is possible only between two snapshots. */
  private void startSnapshot() {
    GatewayPool pool = table.getPool();
    Set<ChangelogPartition.Assignment> assignments =
        new LinkedHashSet<>(
            PartitionPlanner.planPartitions(
                locator.getLocations(position), request.buckets(), pool::findNodeGateway));
    int partitionCount = assignments.size();
    for (ChangelogPartition partition : List.copyOf(partitions)) {
      if (partition.hasMoved() || !assignments.remove(partition.getAssignment())) {
        partitions.remove(partition);
        partition.close();
      }
    }
    for (ChangelogPartition.Assignment assignment : assignments) {
      partitions.add(
          new ChangelogPartition(pool, assignment, partitionCount, position, this::encodeTicket));
    }
    unfinished.addAll(partitions);
  }

  private byte[] encodeTicket(long afterSnapshotId, @Nullable List<Integer> firstBuckets) {
    return table.encodeRequest(
        "op",
        "changes",
        "after_snapshot_id",
        afterSnapshotId,
        "first_buckets",
        firstBuckets,
        "end_snapshot_id",
        request.endSnapshotId(),
        "columns",
        request.columns(),
        "buckets",
        request.buckets(),
        "filter",
        request.filters().stream().map(Filter::encodeFilter).toList(),
        "skip_unchanged_updates",
        request.skipsUnchangedUpdates(),
        "schema_snapshot_id",
        schemaSnapshotId);
  }

  /** Returns the schema of the last batch, or at first that of the next. */
  public Schema getSchema() {
    return schema;
  }

  /** Waits for the next batch. Returns null after the end snapshot. */
  public @Nullable ChangelogBatch readBatch() {
    return readBatch(Duration.ofNanos(Long.MAX_VALUE));
  }

  /** Waits for the next batch. Returns null at the timeout, and after the end snapshot. */
  public @Nullable ChangelogBatch readBatch(Duration timeout) {
    if (isFinished()) {
      return null;
    }
    if (isClosed) {
      throw new IllegalStateException("The reader is closed");
    }
    if (unfinished.isEmpty()) {
      startSnapshot();
    }
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    long startNanos = System.nanoTime();
    while (true) {
      ChangelogPartition partition = unfinished.element();
      if (partition.hasNextBatch()) {
        ChangelogBatch batch = takeBatch(partition);
        if (batch != null) {
          return batch;
        }
      } else if (partition.receiveBatch(timeoutNanos - (System.nanoTime() - startNanos))) {
        // Its rank has changed.
        unfinished.add(unfinished.remove());
      } else {
        return null;
      }
    }
  }

  /** Returns null for a batch that has no rows and leaves the snapshot unfinished. */
  private @Nullable ChangelogBatch takeBatch(ChangelogPartition partition) {
    long snapshotId = position + 1;
    ReceivedBatch batch = partition.takeBatch();
    if (partition.getPosition() == snapshotId) {
      unfinished.remove();
    }
    if (unfinished.isEmpty()) {
      position = snapshotId;
    } else if (!batch.hasRows()) {
      return null;
    }
    VectorSchemaRoot rows = loader.loadBatch(batch);
    schema = rows.getSchema();
    return new ChangelogBatch(
        rows,
        snapshotId,
        unfinished.isEmpty(),
        batch.message().metadata().path("schema_changed").asBoolean());
  }

  /**
   * Returns the last snapshot that has been delivered completely. A new reader continues after it.
   */
  public long getPosition() {
    return position;
  }

  /** Returns whether the end snapshot has been delivered. */
  public boolean isFinished() {
    return request.endSnapshotId() != null && position >= request.endSnapshotId();
  }

  /**
   * Stores {@link #getPosition} as the position of a consumer. Call it once those changes are
   * processed durably.
   */
  public void savePosition(String consumer) {
    table.setConsumer(consumer, position);
  }

  @Override
  public void close() {
    isClosed = true;
    partitions.forEach(ChangelogPartition::close);
    loader.close();
  }
}
