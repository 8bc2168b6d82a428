package io.foldlake.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of a table in snapshot order, without gaps or duplicates. When its gateway
 * fails, it continues through another one at the next undelivered row, also inside a snapshot. Not
 * thread-safe; an interrupt ends a wait.
 */
public final class ChangelogReader implements AutoCloseable {
  private final Table table;
  private final ChangelogRequest request;
  private final ResumableStream stream;
  private final long schemaSnapshotId;
  private long position;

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
    this.stream = new ResumableStream(table, unused -> encodeTicket());
    try {
      stream.startAttempt();
      var unused = stream.awaitSchema();
    } catch (RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  private byte[] encodeTicket() {
    return table.encodeRequest(
        "op",
        "changes",
        "after_snapshot_id",
        position,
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
    return stream.getRows().getSchema();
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
    JsonNode metadata = stream.loadBatch(TimeUnit.NANOSECONDS.convert(timeout));
    if (metadata == null) {
      if (stream.isFinished()) {
        throw new IllegalStateException(
            "The changelog stream ended at snapshot_id=" + position + ", before its end");
      }
      return null;
    }
    long snapshotId = position + 1;
    JsonNode marker = metadata.get("end_of_snapshot");
    if (marker != null) {
      if (marker.asLong() != snapshotId) {
        throw new IllegalStateException(
            "Expected end_of_snapshot=" + snapshotId + ", got end_of_snapshot=" + marker);
      }
      stream.completeSection();
      position = snapshotId;
    }
    return new ChangelogBatch(
        stream.getRows(), snapshotId, marker != null, metadata.path("schema_changed").asBoolean());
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
    stream.close();
  }
}
