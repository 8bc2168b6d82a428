package io.foldlake.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Receives one object, which closing discards unless it was published. Not thread-safe. */
sealed interface ObjectWriter extends AutoCloseable permits ObjectFileWriter, PackedObjectWriter {
  String getName();

  int getWrittenPayloadBytes();

  boolean isComplete();

  /**
   * Appends whole blocks, or the rest of the payload, after verifying them against {@code
   * checksums}. The caller does not modify the buffers afterwards.
   */
  void appendPayload(List<ByteBuffer> payload, ByteBuffer checksums) throws IOException;

  /** Makes each of the syncs that the writer issues itself take one of {@code syncPermits}. */
  default void moveToBackground(Semaphore syncPermits) {}

  @Override
  default void close() {}
}
