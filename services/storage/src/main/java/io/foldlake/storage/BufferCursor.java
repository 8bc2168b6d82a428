package io.foldlake.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;

/** Reads the concatenation of buffers without changing their positions. Not thread-safe. */
final class BufferCursor {
  private final Iterator<ByteBuffer> buffers;
  private ByteBuffer current = ByteBuffer.allocate(0);
  private int currentEnd;
  private int remainingBytes;

  BufferCursor(List<ByteBuffer> buffers) {
    this.buffers = buffers.iterator();
    for (ByteBuffer buffer : buffers) {
      remainingBytes = Math.addExact(remainingBytes, buffer.remaining());
    }
  }

  int getRemainingBytes() {
    return remainingBytes;
  }

  void updateChecksum(CRC32C crc, int length) {
    for (int pendingBytes = length; pendingBytes > 0; ) {
      pendingBytes -= selectBytes(pendingBytes);
      crc.update(current);
    }
  }

  void copyBytes(ByteBuffer target, int length) {
    for (int pendingBytes = length; pendingBytes > 0; ) {
      pendingBytes -= selectBytes(pendingBytes);
      target.put(current);
    }
  }

  List<ByteBuffer> sliceBytes(int length) {
    List<ByteBuffer> slices = new ArrayList<>();
    for (int pendingBytes = length; pendingBytes > 0; ) {
      pendingBytes -= selectBytes(pendingBytes);
      slices.add(current.slice());
      current.position(current.limit());
    }
    return slices;
  }

  /** Limits {@code current} to at most {@code maxBytes} next bytes, which the caller consumes. */
  private int selectBytes(int maxBytes) {
    while (current.position() == currentEnd) {
      current = buffers.next().duplicate();
      currentEnd = current.limit();
    }
    int selectedBytes = Math.min(maxBytes, currentEnd - current.position());
    current.limit(current.position() + selectedBytes);
    remainingBytes -= selectedBytes;
    return selectedBytes;
  }
}
