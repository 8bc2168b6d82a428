package io.foldlake.changelog.arrow;

import io.foldlake.common.FoldlakeException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A bounds-checked view of bytes that can be spread over several buffers, on or off the heap. */
public final class ByteRange {
  public static final ByteRange EMPTY = wrapBuffer(ByteBuffer.allocate(0));

  private final MemorySegment[] chunks;
  private final long[] chunkStarts;
  private final long start;
  private final long length;

  private ByteRange(MemorySegment[] chunks, long[] chunkStarts, long start, long length) {
    this.chunks = chunks;
    this.chunkStarts = chunkStarts;
    this.start = start;
    this.length = length;
  }

  public static ByteRange wrapBuffer(ByteBuffer buffer) {
    return wrapBuffers(List.of(buffer));
  }

  /** Returns a view of the concatenated remaining bytes of {@code buffers}. */
  public static ByteRange wrapBuffers(List<ByteBuffer> buffers) {
    MemorySegment[] chunks = new MemorySegment[buffers.size()];
    long[] chunkStarts = new long[chunks.length];
    int chunkCount = 0;
    long length = 0;
    for (ByteBuffer buffer : buffers) {
      if (buffer.hasRemaining()) {
        chunks[chunkCount] = MemorySegment.ofBuffer(buffer);
        chunkStarts[chunkCount++] = length;
        length += buffer.remaining();
      }
    }
    return new ByteRange(chunks, Arrays.copyOf(chunkStarts, chunkCount), 0, length);
  }

  public long getLength() {
    return length;
  }

  /** Returns a part of the range. Throws INVALID_ARGUMENT if it is out of bounds. */
  public ByteRange sliceRange(long offset, long byteCount) {
    checkBounds(offset, byteCount);
    return new ByteRange(chunks, chunkStarts, start + offset, byteCount);
  }

  public byte[] copyToArray() {
    return readBytes(0, Math.toIntExact(length));
  }

  public byte[] readBytes(long offset, int byteCount) {
    checkBounds(offset, byteCount);
    byte[] bytes = new byte[byteCount];
    copyBytes(offset, MemorySegment.ofArray(bytes), 0, byteCount);
    return bytes;
  }

  /** Copies bytes to {@code target}. Throws INVALID_ARGUMENT if they are out of bounds. */
  public void copyBytes(long offset, MemorySegment target, long targetOffset, long byteCount) {
    checkBounds(offset, byteCount);
    long position = start + offset;
    int chunkIndex = Arrays.binarySearch(chunkStarts, position);
    chunkIndex = chunkIndex >= 0 ? chunkIndex : -chunkIndex - 2;
    for (long copied = 0; copied < byteCount; chunkIndex++) {
      long chunkOffset = position + copied - chunkStarts[chunkIndex];
      long count = Math.min(byteCount - copied, chunks[chunkIndex].byteSize() - chunkOffset);
      MemorySegment.copy(chunks[chunkIndex], chunkOffset, target, targetOffset + copied, count);
      copied += count;
    }
  }

  private void checkBounds(long offset, long byteCount) {
    if (offset < 0 || byteCount < 0 || offset > length - byteCount) {
      throw FoldlakeException.invalidArgument(
          "malformed message: offset=%d and length=%d exceed a buffer of size=%d",
          offset, byteCount, length);
    }
  }
}
