package io.foldlake.client;

import io.foldlake.common.FoldlakeException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A running SQL query, whose rows are read as Java objects. It uses no Arrow memory, and so needs
 * no JVM options.
 *
 * <p>The query moves to another gateway until its first row is read. A later failure of the gateway
 * is a {@link FoldlakeException}, since another execution can have other rows. One thread reads;
 * any thread can call {@link #close}.
 */
public final class SqlQuery implements AutoCloseable {
  private final ResumableStream stream;
  private List<HeapColumn> columns = List.of();
  private int batchRowCount;
  private int rowIndex;
  private long remainingNanos = Long.MAX_VALUE;

  private SqlQuery(FoldlakeClient client, byte[] ticket) {
    stream = new ResumableStream(client.getPool(), 1, false, gateway -> ticket);
    stream.startAttempt();
  }

  /** Sends a statement. Its errors are thrown by {@link #readRow}. */
  public static SqlQuery startQuery(
      FoldlakeClient client, String sql, List<SqlParameter> parameters) {
    return new SqlQuery(
        client, Json.encodeObject("op", "query", "sql", sql, "parameters", parameters));
  }

  /** Returns a query without rows that has the result and parameter schemas of {@code sql}. */
  public static SqlQuery describeQuery(FoldlakeClient client, String sql) {
    return new SqlQuery(client, Json.encodeObject("op", "describe_query", "sql", sql));
  }

  /** Limits the total time for which the later calls of {@link #readRow} wait. */
  public void setTimeout(Duration timeout) {
    remainingNanos = TimeUnit.NANOSECONDS.convert(timeout);
  }

  /** Moves to the next row. Returns false at the end of the result. */
  public boolean readRow() throws TimeoutException {
    return ++rowIndex < batchRowCount || readBatch();
  }

  private boolean readBatch() throws TimeoutException {
    rowIndex = 0;
    batchRowCount = 0;
    columns = List.of();
    long startNanos = System.nanoTime();
    ReceivedBatch batch = stream.receiveBatch(remainingNanos);
    remainingNanos -= System.nanoTime() - startNanos;
    if (batch == null) {
      if (stream.isFinished()) {
        return false;
      }
      throw new TimeoutException("the query has exceeded its timeout");
    }
    stream.disableRetries();
    columns = HeapColumn.parseColumns(batch.message(), batch.schema().getFields());
    batchRowCount = batch.message().getRowCount();
    return true;
  }

  /**
   * Returns a value of the current row, by its index from 0. Times are {@code java.time} objects, a
   * list is a {@code List}, and a struct or map is a {@code Map}.
   */
  public @Nullable Object getValue(int columnIndex) {
    return columns.get(columnIndex).getValue(rowIndex);
  }

  /** Returns the columns, which are final after the first {@link #readRow}. */
  public Schema getSchema() {
    return stream.awaitSchema();
  }

  /** Returns the types that the statement of {@link #describeQuery} expects. */
  public Schema getParameterSchema() {
    String encoded =
        Objects.requireNonNull(
            getSchema().getCustomMetadata().get("parameter_schema"),
            "the query is not from describeQuery");
    return Schema.deserializeMessage(ByteBuffer.wrap(Base64.getDecoder().decode(encoded)));
  }

  /** Stops the query. A waiting {@link #readRow} throws {@link CancellationException}. */
  @Override
  public void close() {
    stream.cancelStream();
  }
}
