package io.foldlake.storage.segment;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Checksums that are valid at only one offset of one file. */
final class Checksums {
  private Checksums() {}

  /** Returns the CRC32C of {@code fileId}, {@code offset} and the remaining {@code bytes}. */
  static int computeChecksum(long fileId, long offset, ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(fileId).putLong(offset).flip());
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }
}
