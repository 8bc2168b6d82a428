package io.foldlake.changelog;

import io.foldlake.changelog.arrow.ArrowField;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RangeReader;
import io.foldlake.runtime.HeapGuard;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.arrow.flatbuf.Block;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.ipc.message.ArrowBlock;

/**
 * Reads one changelog file by batch. A file that is not in a known version of the format is
 * DATA_UNAVAILABLE. Thread-safe.
 */
public final class ChangelogReader {
  private static final int TRAILER_BYTES = Integer.BYTES + ChangelogWriter.MAGIC.length;
  private static final int TAIL_READ_BYTES = 16 << 10;

  /** Version 1 differs only in that it has no packed buffers. */
  private static final Set<String> READABLE_VERSIONS = Set.of("1", ChangelogWriter.VERSION);

  private final RangeReader file;
  private final ByteBuffer tail;
  private final int tailOffset;
  private final long snapshotId;
  private final String tableSchema;
  private final List<ArrowBlock> blocks = new ArrayList<>();
  private final List<ArrowField> fields;
  private final Map<Integer, Integer> columnIndexesByFieldId = new HashMap<>();
  private final List<BucketRanges> bucketRanges = new ArrayList<>();

  /** Reads the footer. */
  public ChangelogReader(RangeReader file, int sizeBytes) {
    this.file = file;
    this.tailOffset = Math.max(0, sizeBytes - TAIL_READ_BYTES);
    this.tail = file.readRange(tailOffset, sizeBytes - tailOffset).slice();
    try {
      ByteBuffer trailer = readBytes(sizeBytes - TRAILER_BYTES, TRAILER_BYTES);
      int footerBytes = trailer.getInt();
      if (!trailer.equals(ByteBuffer.wrap(ChangelogWriter.MAGIC))) {
        throw new IllegalArgumentException("the magic number is missing");
      }
      Footer footer =
          Footer.getRootAsFooter(readBytes(sizeBytes - TRAILER_BYTES - footerBytes, footerBytes));
      Map<String, String> metadata =
          readMetadata(footer.customMetadataLength(), footer::customMetadata);
      String version = metadata.getOrDefault(ChangelogWriter.VERSION_KEY, "");
      if (!READABLE_VERSIONS.contains(version)) {
        throw new IllegalArgumentException("unknown version=" + version);
      }
      this.snapshotId = Long.parseLong(metadata.getOrDefault(ChangelogWriter.SNAPSHOT_ID_KEY, ""));
      for (int index = 0; index < footer.recordBatchesLength(); index++) {
        Block block = footer.recordBatches(index);
        blocks.add(new ArrowBlock(block.offset(), block.metaDataLength(), block.bodyLength()));
      }
      this.tableSchema = metadata.getOrDefault(ChangelogWriter.TABLE_SCHEMA_KEY, "");
      this.fields = ArrowField.readFields(footer.schema());
      int tableColumnCount = fields.size() - ChangeColumns.ALL.size();
      for (int index = 0; index < fields.size(); index++) {
        int fieldId =
            index < tableColumnCount
                ? readFieldId(footer.schema().fields(index))
                : ChangeColumns.ALL.get(index - tableColumnCount).fieldId();
        columnIndexesByFieldId.put(fieldId, index);
      }
      String[] batchIndexes =
          metadata.getOrDefault(ChangelogWriter.BUCKET_INDEX_KEY, "").split(";");
      for (int index = 0; index < blocks.size(); index++) {
        bucketRanges.add(BucketRanges.parseRanges(batchIndexes[index]));
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw createFormatError(e);
    }
  }

  /** Reads a file that is held in memory. */
  public static ChangelogReader wrapFile(ByteBuffer content) {
    return new ChangelogReader(
        (offset, length) -> content.slice(content.position() + (int) offset, length),
        content.remaining());
  }

  public long getSnapshotId() {
    return snapshotId;
  }

  /** Returns the argument of {@link ChangelogWriter#setTableSchema}, or no bytes. */
  public byte[] getTableSchema() {
    return Base64.getDecoder().decode(tableSchema);
  }

  public int getBatchCount() {
    return blocks.size();
  }

  /** Returns the buckets of a batch without reading it. */
  public BucketRanges getBucketRanges(int batchIndex) {
    return bucketRanges.get(batchIndex);
  }

  /** Returns the position of a batch in the file. */
  long getBatchOffset(int batchIndex) {
    return blocks.get(batchIndex).getOffset();
  }

  /** Reads a batch; its buffers are decompressed only when columns are decoded. */
  public ChangelogBatch readBatch(int batchIndex) {
    ArrowBlock block = blocks.get(batchIndex);
    int headerBytes = block.getMetadataLength();
    HeapGuard.awaitMemory(block.getBodyLength());
    ByteBuffer bytes =
        readBytes(block.getOffset(), Math.toIntExact(headerBytes + block.getBodyLength()));
    try {
      Message message = Message.getRootAsMessage(bytes.slice(Long.BYTES, headerBytes - Long.BYTES));
      RecordBatch header = (RecordBatch) message.header(new RecordBatch());
      EncodedBatch stored =
          EncodedBatch.wrapBatch(
              header, bytes.slice(headerBytes, bytes.limit() - headerBytes), fields);
      return new ChangelogBatch(
          stored, fields, columnIndexesByFieldId, bucketRanges.get(batchIndex), new BitSet());
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw createFormatError(e);
    }
  }

  private static int readFieldId(Field field) {
    return Integer.parseInt(
        readMetadata(field.customMetadataLength(), field::customMetadata)
            .getOrDefault(ArrowTypes.FIELD_ID_KEY, ""));
  }

  private static Map<String, String> readMetadata(int entryCount, IntFunction<KeyValue> entries) {
    Map<String, String> metadata = HashMap.newHashMap(entryCount);
    for (int index = 0; index < entryCount; index++) {
      KeyValue entry = entries.apply(index);
      metadata.put(entry.key(), entry.value());
    }
    return metadata;
  }

  private ByteBuffer readBytes(long offset, int length) {
    if (offset < 0 || length < 0) {
      throw new IllegalArgumentException("offset=%d, length=%d".formatted(offset, length));
    }
    ByteBuffer bytes =
        offset >= tailOffset
            ? tail.slice((int) offset - tailOffset, length)
            : file.readRange(offset, length).slice();
    return bytes.order(ByteOrder.LITTLE_ENDIAN);
  }

  private static FoldlakeException createFormatError(RuntimeException cause) {
    return new FoldlakeException(
        ErrorCode.DATA_UNAVAILABLE, "malformed changelog file: " + cause.getMessage(), cause);
  }
}
