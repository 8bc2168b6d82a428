package io.foldlake.storage;

import io.foldlake.storage.StorageProtocol.Chunk;
import io.foldlake.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An object's payload with the block checksums that its writer computed once for all copies. */
final class EncodedObject {
  private final String name;
  private final int sizeBytes;
  private final List<ByteBuffer> payload = new ArrayList<>();
  private final ByteBuffer checksums;

  EncodedObject(String name, List<ByteBuffer> content) {
    this.name = name;
    sizeBytes = ObjectStore.computeSizeBytes(name, content);
    ObjectFormat format = new ObjectFormat(name);
    payload.add(format.encodeHeader(sizeBytes));
    content.forEach(buffer -> payload.add(buffer.duplicate()));
    checksums = format.computeBlockChecksums(payload, 0);
  }

  String getName() {
    return name;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the bytes of the object's file. */
  RemoteFiles.Content getFileContent() {
    int fileBytes = ObjectFormat.computeFileBytes(new BufferCursor(payload).getRemainingBytes());
    return new RemoteFiles.Content() {
      @Override
      public int getSizeBytes() {
        return fileBytes;
      }

      @Override
      public byte[] encodeRange(int offset, int length) {
        int blockIndex = offset / ObjectFormat.BLOCK_BYTES;
        BufferCursor cursor = new BufferCursor(payload);
        cursor.sliceBytes(blockIndex * ObjectFormat.BLOCK_PAYLOAD_BYTES);
        ByteBuffer blocks = ByteBuffer.allocate(length);
        while (blocks.hasRemaining()) {
          cursor.copyBytes(
              blocks, Math.min(ObjectFormat.BLOCK_PAYLOAD_BYTES, cursor.getRemainingBytes()));
          blocks.putInt(checksums.getInt(blockIndex++ * ObjectFormat.CHECKSUM_BYTES));
        }
        return blocks.array();
      }
    };
  }

  /** Returns the payload in chunks of at most {@code chunkBytes}, without copying content. */
  List<Chunk> createChunks(int chunkBytes) {
    List<Chunk> chunks = new ArrayList<>();
    BufferCursor cursor = new BufferCursor(payload);
    for (int offset = 0; cursor.getRemainingBytes() > 0; ) {
      int length = Math.min(chunkBytes, cursor.getRemainingBytes());
      ByteBuffer chunkChecksums =
          checksums.slice(
              ObjectFormat.countBlocks(offset) * ObjectFormat.CHECKSUM_BYTES,
              ObjectFormat.countBlocks(length) * ObjectFormat.CHECKSUM_BYTES);
      chunks.add(new Chunk(name, sizeBytes, offset, cursor.sliceBytes(length), chunkChecksums));
      offset += length;
    }
    return chunks;
  }
}
