package io.foldlake.changelog;

import com.google.flatbuffers.FlatBufferBuilder;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.BatchCompressor;
import io.foldlake.changelog.arrow.BufferEncoding;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowSizes;
import io.foldlake.format.TableSchema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.arrow.vector.ipc.message.ArrowBlock;
import org.apache.arrow.vector.ipc.message.ArrowFooter;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/** Builds one changelog file, as docs/formats/changelog-file.md specifies it. Not thread-safe. */
public final class ChangelogWriter {
  public static final byte INSERT = 0;
  public static final byte UPDATE_BEFORE = 1;
  public static final byte UPDATE_AFTER = 2;
  public static final byte DELETE = 3;

  /** The snapshot id in a file that is written early; a {@link ChangelogProjection} replaces it. */
  public static final long UNKNOWN_SNAPSHOT_ID = 0;

  static final String VERSION = "2";
  static final String VERSION_KEY = "foldlake.changelog_version";
  static final String SNAPSHOT_ID_KEY = "foldlake.snapshot_id";
  static final String BUCKET_INDEX_KEY = "foldlake.bucket_index";
  static final String TABLE_SCHEMA_KEY = "foldlake.table_schema";
  static final byte[] MAGIC = "ARROW1".getBytes(StandardCharsets.US_ASCII);

  /** Appended changes wait for more until they have this many uncompressed bytes. */
  private static final int MIN_BATCH_BYTES = 1 << 20;

  /** Changes are divided into batches of about equal size, which is at most about this. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final List<ColumnDefinition> columns;
  private final Schema arrowSchema;
  private final long snapshotId;

  private final long minRowBytes;

  private final List<ByteBuffer> content = new ArrayList<>();
  private final List<ArrowBlock> blocks = new ArrayList<>();
  private final List<RowBatch> pendingParts = new ArrayList<>();
  private final StringBuilder bucketIndex = new StringBuilder();
  private final BitSet writtenBuckets = new BitSet();
  private final Map<String, String> metadata = new TreeMap<>();
  private long fileBytes;
  private long pendingBytes;
  private int currentBucket = -1;
  private int currentBucketRowCount;

  public ChangelogWriter(TableSchema schema, long snapshotId) {
    this.columns = ChangeColumns.appendChangeColumns(schema.columns());
    this.arrowSchema = ArrowTypes.toArrowSchema(columns, true, Map.of());
    this.snapshotId = snapshotId;
    this.minRowBytes = RowSizes.computeStructBytes(columns);
    appendBytes(ByteBuffer.wrap(Arrays.copyOf(MAGIC, Long.BYTES)));
    appendHeader(MessageSerializer.serializeMetadata(arrowSchema, IpcOption.DEFAULT));
  }

  /**
   * Appends changes, which are ordered by bucket, also across calls. Change {@code i} is the row
   * {@code rowIndexes[i]} of {@code sources[sourceIndexes[i]]}, whose columns are in schema order.
   * The arrays are not retained.
   */
  public void appendChanges(
      List<RowBatch> sources,
      int[] sourceIndexes,
      int[] rowIndexes,
      byte[] kinds,
      int[] commitIndexes,
      int[] buckets,
      int changeCount) {
    if (changeCount == 0) {
      return;
    }
    List<Column> changeColumns =
        new ArrayList<>(
            RowBatch.gatherRows(sources, sourceIndexes, rowIndexes, changeCount).columns());
    long[] snapshotIds = new long[changeCount];
    Arrays.fill(snapshotIds, snapshotId);
    changeColumns.add(ChangeColumns.encodeKinds(kinds, 0, changeCount));
    changeColumns.add(new LongColumn(changeCount, snapshotIds, null));
    changeColumns.add(widenValues(commitIndexes, changeCount));
    RowBatch changes = new RowBatch(changeCount, changeColumns);
    long totalBytes = pendingBytes + measureRows(changes, 0, changeCount);
    long batchBytes = Math.ceilDiv(totalBytes, Math.ceilDiv(totalBytes, MAX_BATCH_BYTES));
    for (int from = 0, to; from < changeCount; from = to) {
      to = findBatchEnd(changes, from, batchBytes - pendingBytes);
      to += to < changeCount && kinds[to] == UPDATE_AFTER ? 1 : 0;
      countBuckets(buckets, from, to);
      pendingParts.add(changes.sliceRows(from, to));
      pendingBytes += measureRows(changes, from, to);
      if (pendingBytes >= MIN_BATCH_BYTES && kinds[to - 1] != UPDATE_BEFORE) {
        finishBatch();
      }
    }
  }

  /** Returns an upper estimate of the size of the file so far. */
  public long getSizeBytes() {
    return fileBytes + pendingBytes;
  }

  /** Returns the buckets of the changes so far. */
  public BitSet getBuckets() {
    return (BitSet) writtenBuckets.clone();
  }

  /** Stores the encoded table schema in the footer, for a file that slices name. */
  public void setTableSchema(byte[] encodedSchema) {
    metadata.put(TABLE_SCHEMA_KEY, Base64.getEncoder().encodeToString(encodedSchema));
  }

  /** Returns the content of the file. */
  public List<ByteBuffer> finishFile() {
    if (!pendingParts.isEmpty()) {
      finishBatch();
    }
    metadata.put(VERSION_KEY, VERSION);
    metadata.put(SNAPSHOT_ID_KEY, Long.toString(snapshotId));
    metadata.put(BUCKET_INDEX_KEY, bucketIndex.toString());
    FlatBufferBuilder builder = new FlatBufferBuilder(4096);
    builder.finish(new ArrowFooter(arrowSchema, List.of(), blocks, metadata).writeTo(builder));
    ByteBuffer footer = builder.dataBuffer();
    int footerBytes = footer.remaining();
    ByteBuffer tail =
        ByteBuffer.allocate(Long.BYTES + footerBytes + Integer.BYTES + MAGIC.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    appendBytes(
        tail.putInt(MessageSerializer.IPC_CONTINUATION_TOKEN)
            .putInt(0)
            .put(footer)
            .putInt(footerBytes)
            .put(MAGIC)
            .flip());
    return content;
  }

  private static LongColumn widenValues(int[] values, int rowCount) {
    long[] widened = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      widened[row] = values[row];
    }
    return new LongColumn(rowCount, widened, null);
  }

  /**
   * Returns the first row after {@code from} at which the rows reach {@code sizeBytes}, or the end.
   */
  private int findBatchEnd(RowBatch rows, int from, long sizeBytes) {
    if (measureRows(rows, from, rows.rowCount()) <= sizeBytes) {
      return rows.rowCount();
    }
    // The size of dictionary codes takes a pass over them, so no step repeats the rows before low.
    long skippedBytes = 0;
    int low = from + 1;
    for (int high = rows.rowCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      long rowBytes = skippedBytes + rows.getSizeBytes(low - 1, middle);
      if (Math.max(rowBytes, minRowBytes * (middle - from)) < sizeBytes) {
        skippedBytes = rowBytes;
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long measureRows(RowBatch rows, int from, int to) {
    return Math.max(rows.getSizeBytes(from, to), minRowBytes * (to - from));
  }

  private void countBuckets(int[] buckets, int from, int to) {
    for (int change = from; change < to; change++) {
      if (buckets[change] != currentBucket) {
        beginBucket(buckets[change]);
      }
      currentBucketRowCount++;
    }
  }

  private void beginBucket(int bucket) {
    if (bucket < currentBucket) {
      throw new IllegalArgumentException(
          "bucket=%d follows bucket=%d".formatted(bucket, currentBucket));
    }
    finishBucket(',');
    currentBucket = bucket;
    writtenBuckets.set(bucket);
  }

  private void finishBucket(char terminator) {
    if (currentBucketRowCount > 0) {
      bucketIndex
          .append(currentBucket)
          .append(':')
          .append(currentBucketRowCount)
          .append(terminator);
      currentBucketRowCount = 0;
    }
  }

  private void finishBatch() {
    finishBucket(';');
    RowBatch rows = RowBatch.concatenateBatches(pendingParts);
    pendingParts.clear();
    pendingBytes = 0;
    EncodedBatch batch = BatchCompressor.compressBatch(columns, rows, BufferEncoding.PACKED);
    long offset = fileBytes;
    int headerBytes = appendHeader(batch.encodeHeader());
    batch.columns().forEach(column -> appendBytes(column.bytes()));
    blocks.add(new ArrowBlock(offset, headerBytes, batch.getBodyBytes()));
  }

  /** Appends an encapsulated IPC message header and returns its size. */
  private int appendHeader(ByteBuffer header) {
    int paddedBytes = EncodedColumn.padLength(header.remaining());
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + paddedBytes).order(ByteOrder.LITTLE_ENDIAN);
    appendBytes(
        bytes
            .putInt(MessageSerializer.IPC_CONTINUATION_TOKEN)
            .putInt(paddedBytes)
            .put(header)
            .clear());
    return bytes.capacity();
  }

  private void appendBytes(ByteBuffer bytes) {
    content.add(bytes);
    fileBytes += bytes.remaining();
  }
}
