package io.foldlake.coordinator.state;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.RecordCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A stored record: four magic bytes, a version byte, the record as CBOR, and a CRC-32C of all
 * these. A later version only adds fields, which are null or 0 in the records of earlier ones.
 */
public record RecordEnvelope<T>(String magic, int formatVersion, Class<T> type) {
  private static final int HEADER_BYTES = 5;

  /**
   * Intact bytes that a different release wrote. Unlike corrupt bytes, they must not be set aside.
   */
  public static final class UnsupportedVersionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnsupportedVersionException(String message) {
      super(message);
    }
  }

  public byte[] encodeRecord(T value) {
    byte[] body = RecordCodec.encodeRecord(value);
    byte[] bytes = new byte[HEADER_BYTES + body.length + Integer.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.put(magic.getBytes(StandardCharsets.US_ASCII)).put((byte) formatVersion).put(body);
    buffer.putInt(computeChecksum(bytes, buffer.position()));
    return bytes;
  }

  /** Throws DATA_UNAVAILABLE if {@code bytes} are corrupt. */
  public T decodeRecord(byte[] bytes) {
    verifyRecord(bytes);
    return RecordCodec.decodeRecord(
        Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length - Integer.BYTES), type);
  }

  void verifyRecord(byte[] bytes) {
    int checksumOffset = bytes.length - Integer.BYTES;
    if (checksumOffset < HEADER_BYTES
        || !magic.equals(new String(bytes, 0, magic.length(), StandardCharsets.US_ASCII))
        || ByteBuffer.wrap(bytes).getInt(checksumOffset)
            != computeChecksum(bytes, checksumOffset)) {
      throw new FoldlakeException(
          ErrorCode.DATA_UNAVAILABLE,
          "Corrupt %s record of length=%d: wrong magic number or checksum"
              .formatted(magic, bytes.length));
    }
    if (bytes[HEADER_BYTES - 1] < 1 || bytes[HEADER_BYTES - 1] > formatVersion) {
      throw new UnsupportedVersionException(
          "%s record has formatVersion=%d; this release reads up to formatVersion=%d"
              .formatted(magic, bytes[HEADER_BYTES - 1], formatVersion));
    }
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
