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
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.ipc.message.ArrowBlock;
import org.apache.arrow.vector.ipc.message.ArrowFooter;

/**
 * Reads one changelog file by batch. A file that is not in a known version of the format is
 * DATA_UNAVAILABLE. Thread-safe.
 */
public final class ChangelogReader {
  private static final int TRAILER_BYTES = Integer.BYTES + ChangelogWriter.MAGIC.length;
  private static final int TAIL_READ_BYTES = 16 << 10;

  private final RangeReader file;
  private final ByteBuffer tail;
  private final int tailOffset;
  private final long snapshotId;
  private final List<ArrowBlock> blocks;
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
      Footer encodedFooter =
          Footer.getRootAsFooter(readBytes(sizeBytes - TRAILER_BYTES - footerBytes, footerBytes));
      ArrowFooter footer = new ArrowFooter(encodedFooter);
      Map<String, String> metadata = footer.getMetaData();
      if (!ChangelogWriter.VERSION.equals(metadata.get(ChangelogWriter.VERSION_KEY))) {
        throw new IllegalArgumentException(
            "unknown version=" + metadata.get(ChangelogWriter.VERSION_KEY));
      }
      this.snapshotId = Long.parseLong(metadata.getOrDefault(ChangelogWriter.SNAPSHOT_ID_KEY, ""));
      this.blocks = footer.getRecordBatches();
      this.fields = ArrowField.readFields(encodedFooter.schema());
      int tableColumnCount = fields.size() - ChangeColumns.ALL.size();
      for (int index = 0; index < fields.size(); index++) {
        int fieldId =
            index < tableColumnCount
                ? Integer.parseInt(
                    footer
                        .getSchema()
                        .getFields()
                        .get(index)
                        .getMetadata()
                        .getOrDefault(ArrowTypes.FIELD_ID_KEY, ""))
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
