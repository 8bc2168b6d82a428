package io.foldlake.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Receives one object, which closing discards unless it was published. Not thread-safe. */
abstract sealed class ObjectWriter implements AutoCloseable
    permits ObjectFileWriter, PackedObjectWriter {
  private final String name;
  final ObjectFormat format;
  final int totalPayloadBytes;

  /** The payload bytes that were appended, which {@link #appendBlocks} advances. */
  int writtenBytes;

  ObjectWriter(String name, int sizeBytes) {
    this.name = name;
    format = new ObjectFormat(name);
    totalPayloadBytes = format.getHeaderBytes() + sizeBytes;
  }

  final String getName() {
    return name;
  }

  final int getWrittenPayloadBytes() {
    return writtenBytes;
  }

  final boolean isComplete() {
    return writtenBytes == totalPayloadBytes;
  }

  /**
   * Appends whole blocks, or the rest of the payload, after verifying them against {@code
   * checksums}. The caller does not modify the buffers afterwards.
   */
  final void appendPayload(List<ByteBuffer> payload, ByteBuffer checksums) throws IOException {
    int length = new BufferCursor(payload).getRemainingBytes();
    ObjectFormat.checkChunk(length, checksums, totalPayloadBytes - writtenBytes);
    appendBlocks(payload, checksums);
  }

  /** Implements {@link #appendPayload} for arguments whose lengths are valid. */
  abstract void appendBlocks(List<ByteBuffer> payload, ByteBuffer checksums) throws IOException;

  /** Makes each of the syncs that the writer issues itself take one of {@code syncPermits}. */
  void moveToBackground(Semaphore syncPermits) {}

  @Override
  public void close() {}
}
