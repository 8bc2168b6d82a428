package io.foldlake.format.parquet;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RangeReader;
import java.nio.ByteBuffer;

/** The bytes of a file, which counts its reads. */
final class MemoryFile implements RangeReader {
  final byte[] bytes;
  int readCount;
  long readBytes;
  boolean isDeleted;

  MemoryFile(byte[] bytes) {
    this.bytes = bytes;
  }

  MemoryFile(EncodedFile file) {
    ByteBuffer content = ByteBuffer.allocate(file.sizeBytes());
    file.content().forEach(buffer -> content.put(buffer.duplicate()));
    bytes = content.array();
  }

  @Override
  public ByteBuffer readRange(long offset, int length) {
    if (isDeleted) {
      throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "no copy");
    }
    readCount++;
    readBytes += length;
    return ByteBuffer.allocate(length + 3)
        .position(3)
        .put(bytes, (int) offset, length)
        .position(1)
        .slice()
        .position(2);
  }

  DataFile openFile(PageCache cache) {
    return DataFile.openFile("test.parquet", bytes.length, this, cache);
  }
}
