package io.foldlake.storage;

import static io.foldlake.storage.ObjectFormat.BLOCK_PAYLOAD_BYTES;
import static io.foldlake.storage.ObjectFormat.CHECKSUM_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects a small object in memory, without copying it, as the body of a segment record. */
final class PackedObjectWriter extends ObjectWriter {
  private final List<ByteBuffer> body = new ArrayList<>();

  PackedObjectWriter(String name, int sizeBytes) {
    super(name, sizeBytes);
  }

  @Override
  void appendBlocks(List<ByteBuffer> payload, ByteBuffer checksums) throws IOException {
    BufferCursor cursor = new BufferCursor(payload);
    int length = cursor.getRemainingBytes();
    ByteBuffer actualChecksums =
        format.computeBlockChecksums(payload, writtenBytes / BLOCK_PAYLOAD_BYTES);
    if (!actualChecksums.equals(checksums)) {
      throw new IOException("the chunk at payloadOffset=" + writtenBytes + " has a wrong checksum");
    }
    for (int offset = 0; cursor.getRemainingBytes() > 0; offset += CHECKSUM_BYTES) {
      body.addAll(cursor.sliceBytes(Math.min(BLOCK_PAYLOAD_BYTES, cursor.getRemainingBytes())));
      body.add(actualChecksums.slice(offset, CHECKSUM_BYTES));
    }
    writtenBytes += length;
  }

  List<ByteBuffer> getBody() {
    return body;
  }
}
