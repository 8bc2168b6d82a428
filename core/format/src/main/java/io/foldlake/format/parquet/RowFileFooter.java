package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.KeyColumn;
import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The stored form of a {@link RowFile.Index}. See docs/formats/row-file.md. */
final class RowFileFooter {
  private static final int VERSION = 1;
  private static final int TAIL_BYTES = 4 * Integer.BYTES;

  private RowFileFooter() {}

  static ByteBuffer encodeIndex(RowFile.Index index) {
    int blockCount = index.firstKeys().rowCount();
    BytesColumn encodings = index.firstKeys().encodings();
    int indexBytes =
        2 * Integer.BYTES * (blockCount + 1)
            + Long.BYTES * blockCount
            + (encodings == null
                ? 0
                : Integer.BYTES * (blockCount + 1) + encodings.offsets()[blockCount]);
    ByteBuffer footer = allocateBuffer(indexBytes + TAIL_BYTES);
    putInts(footer, index.firstRows(), blockCount + 1);
    putInts(footer, index.firstPages(), blockCount + 1);
    for (int block = 0; block < blockCount; block++) {
      footer.putLong(index.firstKeys().prefixes()[block]);
    }
    if (encodings != null) {
      putInts(footer, encodings.offsets(), blockCount + 1);
      footer.put(encodings.data(), 0, encodings.offsets()[blockCount]);
    }
    footer.putInt(blockCount).putInt(indexBytes).putInt(VERSION);
    return footer.putInt(computeChecksum(footer)).flip();
  }

  /** Throws if the file is incomplete, damaged or of another version. */
  static RowFile.Index readIndex(Disk.InputFile input, long fileBytes) throws IOException {
    ByteBuffer tail = readTail(input, fileBytes, TAIL_BYTES);
    int blockCount = tail.getInt();
    int indexBytes = tail.getInt();
    int version = tail.getInt();
    if (version != VERSION) {
      throw new IOException("version=%d is not %d".formatted(version, VERSION));
    }
    ByteBuffer footer = readTail(input, fileBytes, (long) indexBytes + TAIL_BYTES);
    if (tail.getInt() != computeChecksum(footer)) {
      throw new IOException("the footer does not match its checksum");
    }
    footer.limit(indexBytes);
    int[] firstRows = getInts(footer, blockCount + 1);
    int[] firstPages = getInts(footer, blockCount + 1);
    long[] prefixes = new long[blockCount];
    for (int block = 0; block < blockCount; block++) {
      prefixes[block] = footer.getLong();
    }
    BytesColumn encodings = null;
    if (footer.hasRemaining()) {
      int[] offsets = getInts(footer, blockCount + 1);
      byte[] data = Bytes.allocatePadded(offsets[blockCount]);
      footer.get(data, 0, offsets[blockCount]);
      encodings = new BytesColumn(blockCount, offsets, data, null);
    }
    return new RowFile.Index(firstRows, firstPages, new KeyColumn(blockCount, prefixes, encodings));
  }

  private static ByteBuffer readTail(Disk.InputFile input, long fileBytes, long length)
      throws IOException {
    if (length < TAIL_BYTES || length > Math.min(fileBytes, Integer.MAX_VALUE)) {
      throw new IOException(
          "file_bytes=%d has no footer of length=%d".formatted(fileBytes, length));
    }
    ByteBuffer buffer = allocateBuffer((int) length);
    input.read(buffer, fileBytes - length);
    return buffer.clear();
  }

  /** Covers the whole buffer except its last field. */
  private static int computeChecksum(ByteBuffer footer) {
    CRC32C checksum = new CRC32C();
    checksum.update(footer.slice(0, footer.limit() - Integer.BYTES));
    return (int) checksum.getValue();
  }

  private static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void putInts(ByteBuffer target, int[] values, int count) {
    target.asIntBuffer().put(values, 0, count);
    target.position(target.position() + Integer.BYTES * count);
  }

  private static int[] getInts(ByteBuffer source, int count) {
    int[] values = new int[count];
    source.asIntBuffer().get(values);
    source.position(source.position() + Integer.BYTES * count);
    return values;
  }
}
