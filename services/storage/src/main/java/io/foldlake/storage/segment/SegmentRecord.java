package io.foldlake.storage.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header of a record in a segment file, specified in {@code docs/formats/segment.md}.
 *
 * @param sequence orders the records of one name across all segments
 * @param startsBatch whether all earlier records, apart from padding, were synced before this one
 */
record SegmentRecord(
    String name, long sequence, boolean isDeletion, boolean startsBatch, Location location) {
  private static final int MAGIC = 0x464c5347; // "FLSG"
  private static final byte VERSION = 2;
  private static final int DELETION_FLAG = 1;
  private static final int BATCH_START_FLAG = 2;
  private static final int FIXED_HEADER_BYTES = 23;
  private static final int MAX_HEADER_BYTES = FIXED_HEADER_BYTES + 255;
  private static final int SCAN_BUFFER_BYTES = 16 << 10;

  /** The unit that a write can garble: the block of the file system and of the device. */
  private static final int DISK_BLOCK_BYTES = 4096;

  static final int MAX_PADDING_BYTES = DISK_BLOCK_BYTES + FIXED_HEADER_BYTES - 1;

  /** The name of a padding record, which is a deletion with a body. */
  static final String PADDING_NAME = "";

  /** Returns the size of the padding record that extends {@code batchBytes} to whole blocks. */
  static int computePaddingBytes(int batchBytes) {
    int gapBytes = Math.floorMod(-batchBytes, DISK_BLOCK_BYTES);
    return gapBytes == 0 || gapBytes >= FIXED_HEADER_BYTES ? gapBytes : gapBytes + DISK_BLOCK_BYTES;
  }

  boolean isPadding() {
    return name.equals(PADDING_NAME);
  }

  static int computeHeaderBytes(String name) {
    return FIXED_HEADER_BYTES + name.length();
  }

  ByteBuffer encodeHeader() {
    ByteBuffer header =
        ByteBuffer.allocate(computeHeaderBytes(name))
            .putInt(MAGIC)
            .put(VERSION)
            .put((byte) name.length())
            .put((byte) ((isDeletion ? DELETION_FLAG : 0) | (startsBatch ? BATCH_START_FLAG : 0)))
            .putLong(sequence)
            .putInt(location.sizeBytes())
            .put(name.getBytes(US_ASCII));
    int offset = location.offset() - header.capacity();
    return header
        .putInt(
            Checksums.computeChecksum(
                location.segmentId(), offset, header.slice(0, header.position())))
        .flip();
  }

  /** Returns the body, which is shorter than its location if the file is truncated. */
  ByteBuffer readBody(Disk.InputFile file) throws IOException {
    ByteBuffer body = ByteBuffer.allocate(location.sizeBytes());
    file.read(body, location.offset());
    return body.flip();
  }

  /** Returns the records from {@code startOffset} on. It skips bytes that are no valid header. */
  static List<SegmentRecord> scanRecords(Disk.InputFile file, long segmentId, int startOffset)
      throws IOException {
    List<SegmentRecord> records = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(SCAN_BUFFER_BYTES);
    int offset = startOffset;
    boolean hasMoreBytes = true;
    while (hasMoreBytes) {
      int bufferOffset = offset;
      int length = file.read(buffer.clear(), bufferOffset);
      hasMoreBytes = length == SCAN_BUFFER_BYTES;
      int endOffset = bufferOffset + length - (hasMoreBytes ? MAX_HEADER_BYTES : 0);
      while (offset < endOffset) {
        SegmentRecord record =
            decodeHeader(buffer.limit(length).position(offset - bufferOffset), segmentId, offset);
        if (record == null) {
          offset++;
        } else {
          records.add(record);
          offset = record.location.getEndOffset();
        }
      }
    }
    return records;
  }

  private static @Nullable SegmentRecord decodeHeader(ByteBuffer bytes, long segmentId, int offset)
      throws IOException {
    int start = bytes.position();
    if (bytes.remaining() < FIXED_HEADER_BYTES || bytes.getInt() != MAGIC) {
      return null;
    }
    byte version = bytes.get();
    byte[] name = new byte[Byte.toUnsignedInt(bytes.get())];
    int checkedBytes = FIXED_HEADER_BYTES + name.length - Integer.BYTES;
    if (start + checkedBytes + Integer.BYTES > bytes.limit()
        || bytes.getInt(start + checkedBytes)
            != Checksums.computeChecksum(segmentId, offset, bytes.slice(start, checkedBytes))) {
      return null;
    }
    if (version < 1 || version > VERSION) {
      throw new IOException(
          "%s has format version=%d, expected 1 to %d"
              .formatted(SegmentPaths.getSegmentPath(segmentId), version, VERSION));
    }
    byte flags = bytes.get();
    long sequence = bytes.getLong();
    var location = new Location(segmentId, offset + checkedBytes + Integer.BYTES, bytes.getInt());
    bytes.get(name);
    return new SegmentRecord(
        new String(name, US_ASCII),
        sequence,
        (flags & DELETION_FLAG) != 0,
        (flags & BATCH_START_FLAG) != 0,
        location);
  }
}
