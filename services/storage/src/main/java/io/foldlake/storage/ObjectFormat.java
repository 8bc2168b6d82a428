package io.foldlake.storage;

import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of one object's file, specified in {@code docs/formats/stored-object.md}.
 *
 * <p>The <em>payload</em> is a header followed by the content. It is cut into blocks, each followed
 * by a checksum that also depends on the object's name and the block's index.
 */
final class ObjectFormat {
  static final int BLOCK_BYTES = 4096;
  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int BLOCK_PAYLOAD_BYTES = BLOCK_BYTES - CHECKSUM_BYTES;

  /** The payload of one write request. It bounds the delay that a large put adds to a small one. */
  static final int CHUNK_BYTES = 256 * BLOCK_PAYLOAD_BYTES;

  private static final int MAGIC = 0x464c4f42; // "FLOB"
  private static final short VERSION = 1;
  private static final int FIXED_HEADER_BYTES = 16;
  private static final int SIZE_OFFSET = 8;

  private final byte[] nameBytes;
  private final int nameChecksum;

  ObjectFormat(String name) {
    nameBytes = name.getBytes(StandardCharsets.US_ASCII);
    nameChecksum = computeChecksum(ByteBuffer.wrap(nameBytes));
  }

  /** Returns the CRC32C of the remaining bytes, without changing the buffer's position. */
  static int computeChecksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  static int countBlocks(int payloadBytes) {
    return Math.ceilDiv(payloadBytes, BLOCK_PAYLOAD_BYTES);
  }

  static int computeFileBytes(int payloadBytes) {
    return payloadBytes + countBlocks(payloadBytes) * CHECKSUM_BYTES;
  }

  /** Checks that a chunk has whole blocks or all {@code pendingBytes}, and a checksum per block. */
  static void checkChunk(int length, ByteBuffer checksums, int pendingBytes) throws IOException {
    if (length > pendingBytes
        || (length < pendingBytes && length % BLOCK_PAYLOAD_BYTES != 0)
        || checksums.remaining() != countBlocks(length) * CHECKSUM_BYTES) {
      throw new IOException(
          "a chunk of length=%d with checksumBytes=%d does not fit pendingBytes=%d"
              .formatted(length, checksums.remaining(), pendingBytes));
    }
  }

  /** Returns whether the remaining bytes of {@code file} are a whole, valid object file. */
  static boolean isIntactFile(String name, ByteBuffer file) {
    ObjectFormat format = new ObjectFormat(name);
    ByteBuffer blocks = file.slice();
    CRC32C crc = new CRC32C();
    try {
      int payloadBytes = format.getHeaderBytes() + format.decodeHeader(blocks);
      for (int index = 1; index < countBlocks(payloadBytes); index++) {
        int length = Math.min(BLOCK_PAYLOAD_BYTES, payloadBytes - index * BLOCK_PAYLOAD_BYTES);
        format.verifyBlock(blocks, index * BLOCK_BYTES, length, index, crc);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  int getHeaderBytes() {
    return FIXED_HEADER_BYTES + nameBytes.length;
  }

  ByteBuffer encodeHeader(int sizeBytes) {
    return ByteBuffer.allocate(getHeaderBytes())
        .putInt(MAGIC)
        .putShort(VERSION)
        .putShort((short) nameBytes.length)
        .putLong(sizeBytes)
        .put(nameBytes)
        .flip();
  }

  /** Validates the first block of a file, which starts at index 0, and returns the content size. */
  int decodeHeader(ByteBuffer block) throws IOException {
    if (block.limit() < getHeaderBytes() || block.getInt(0) != MAGIC) {
      throw new CorruptFileException("the header is truncated or lacks the magic number");
    }
    if (block.getShort(Integer.BYTES) != VERSION) {
      throw new CorruptFileException(
          "format version=%d, expected %d".formatted(block.getShort(Integer.BYTES), VERSION));
    }
    long sizeBytes = block.getLong(SIZE_OFFSET);
    if (sizeBytes < 0
        || sizeBytes > ObjectStore.MAX_OBJECT_BYTES
        || !block.slice(0, getHeaderBytes()).equals(encodeHeader((int) sizeBytes))) {
      throw new CorruptFileException(
          "the header has another name, or an invalid sizeBytes=" + sizeBytes);
    }
    int payloadBytes = (int) Math.min(BLOCK_PAYLOAD_BYTES, getHeaderBytes() + sizeBytes);
    verifyBlock(block, 0, payloadBytes, 0, new CRC32C());
    return (int) sizeBytes;
  }

  /** Returns the checksums of {@code payload}, which starts at block {@code firstBlockIndex}. */
  ByteBuffer computeBlockChecksums(List<ByteBuffer> payload, int firstBlockIndex) {
    BufferCursor cursor = new BufferCursor(payload);
    ByteBuffer checksums =
        ByteBuffer.allocate(countBlocks(cursor.getRemainingBytes()) * CHECKSUM_BYTES);
    CRC32C crc = new CRC32C();
    for (int blockIndex = firstBlockIndex; checksums.hasRemaining(); blockIndex++) {
      crc.reset();
      cursor.updateChecksum(crc, Math.min(BLOCK_PAYLOAD_BYTES, cursor.getRemainingBytes()));
      checksums.putInt(maskChecksum(crc, blockIndex));
    }
    return checksums.flip();
  }

  /** Verifies the block at {@code offset} of {@code blocks}, whose position is not preserved. */
  void verifyBlock(ByteBuffer blocks, int offset, int payloadBytes, int blockIndex, CRC32C crc)
      throws IOException {
    int limit = blocks.limit();
    if (offset + payloadBytes + CHECKSUM_BYTES > limit) {
      throw new CorruptFileException("the file is truncated in blockIndex=" + blockIndex);
    }
    crc.reset();
    crc.update(blocks.position(offset).limit(offset + payloadBytes));
    int expected = blocks.limit(limit).getInt(offset + payloadBytes);
    int actual = maskChecksum(crc, blockIndex);
    if (actual != expected) {
      throw new CorruptFileException(
          "blockIndex=%d has checksum=%08x, expected %08x".formatted(blockIndex, actual, expected));
    }
  }

  private int maskChecksum(CRC32C crc, int blockIndex) {
    return (int) crc.getValue() + nameChecksum + blockIndex;
  }

  /** The bytes were read and are wrong, as opposed to a read that failed. */
  static final class CorruptFileException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptFileException(String message) {
      super(message);
    }
  }
}
