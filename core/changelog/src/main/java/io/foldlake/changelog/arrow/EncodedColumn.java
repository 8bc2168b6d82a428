package io.foldlake.changelog.arrow;

import io.foldlake.common.packing.PackedFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One column of an Arrow record batch body. Its buffers follow each other in {@code bytes}, each
 * padded to 8 bytes, so that a body is any concatenation of columns.
 *
 * @param bytes has position 0, which no reader changes
 * @param childNodes the length and the null count of each descendant, in depth-first order
 */
public record EncodedColumn(
    int nullCount, ByteBuffer bytes, int[] bufferLengths, int[] childNodes) {
  static final int[] NO_CHILD_NODES = {};

  /** Creates a column that is not nested. */
  public EncodedColumn(int nullCount, ByteBuffer bytes, int[] bufferLengths) {
    this(nullCount, bytes, bufferLengths, NO_CHILD_NODES);
  }

  /** Returns {@code length} rounded up to the IPC alignment. */
  public static int padLength(int length) {
    return (length + 7) & ~7;
  }

  /** Pads the buffer that began at {@code start} with zeros and returns its length without them. */
  static int finishBuffer(ByteBuffer output, int start) {
    int length = output.position() - start;
    for (int count = padLength(length) - length; count > 0; count--) {
      output.put((byte) 0);
    }
    return length;
  }

  /** Returns whether a buffer of a compressed column is packed. */
  boolean isPacked(int bufferIndex) {
    return getPrefix(bufferIndex) < BufferCompression.NOT_COMPRESSED;
  }

  /** Returns the size of a buffer of a compressed column after decompression. */
  long getPlainBytes(int bufferIndex) {
    long prefix = getPrefix(bufferIndex);
    if (prefix == BufferCompression.NOT_COMPRESSED) {
      return (long) bufferLengths[bufferIndex] - Long.BYTES;
    }
    return prefix < 0 ? PackedFormat.convertPrefix(prefix) : prefix;
  }

  private long getPrefix(int bufferIndex) {
    return bufferLengths[bufferIndex] == 0
        ? 0
        : getBuffer(bufferIndex).order(ByteOrder.LITTLE_ENDIAN).getLong(0);
  }

  ByteBuffer getBuffer(int bufferIndex) {
    int offset = 0;
    for (int index = 0; index < bufferIndex; index++) {
      offset += padLength(bufferLengths[index]);
    }
    return bytes.slice(offset, bufferLengths[bufferIndex]);
  }
}
