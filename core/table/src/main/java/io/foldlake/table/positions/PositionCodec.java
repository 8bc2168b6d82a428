package io.foldlake.table.positions;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.table.files.SliceId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** The stored form of a position list, specified in docs/formats/positions.md. */
public final class PositionCodec {
  private static final int MAGIC = 0x5044_4C46; // "FLDP"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int TARGET_HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private PositionCodec() {}

  public static int computeSizeBytes(DeletedPositions positions) {
    int sizeBytes = HEADER_BYTES;
    for (RoaringBitmap rows : positions.rowsByTarget().values()) {
      sizeBytes = Math.addExact(sizeBytes, TARGET_HEADER_BYTES + rows.serializedSizeInBytes());
    }
    return sizeBytes;
  }

  /** Appends {@link #computeSizeBytes} bytes to {@code output}. */
  public static void encodePositions(DeletedPositions positions, ByteBuffer output) {
    output
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(MAGIC)
        .putInt(VERSION)
        .putInt(positions.rowsByTarget().size());
    positions
        .rowsByTarget()
        .forEach((target, rows) -> {
          output
              .putLong(target.fileId())
              .putInt(target.firstRow())
              .putInt(rows.serializedSizeInBytes());
          rows.serialize(output);
        });
  }

  /**
   * Throws DATA_UNAVAILABLE, naming {@code source}, if {@code bytes} is not exactly one valid list.
   */
  public static DeletedPositions decodePositions(ByteBuffer bytes, Object source) {
    try {
      return parsePositions(bytes.slice().order(ByteOrder.LITTLE_ENDIAN));
    } catch (IOException | RuntimeException e) {
      throw new FoldlakeException(
          ErrorCode.DATA_UNAVAILABLE, "invalid position list=%s: %s".formatted(source, e), e);
    }
  }

  private static DeletedPositions parsePositions(ByteBuffer input) throws IOException {
    int magic = input.getInt();
    int version = input.getInt();
    if (magic != MAGIC || version != VERSION) {
      throw new IOException(
          "magic=%08x version=%d; expected magic=%08x version=%d"
              .formatted(magic, version, MAGIC, VERSION));
    }
    Map<SliceId, RoaringBitmap> rowsByTarget = new LinkedHashMap<>();
    for (int remainingCount = input.getInt(); remainingCount != 0; remainingCount--) {
      SliceId target = new SliceId(input.getLong(), input.getInt());
      int length = input.getInt();
      RoaringBitmap rows = new RoaringBitmap();
      rows.deserialize(input.slice(input.position(), length));
      input.position(input.position() + length);
      if (!rows.validate() || rowsByTarget.put(target, rows) != null) {
        throw new IOException("malformed or repeated bitmap of target=" + target);
      }
    }
    if (input.hasRemaining()) {
      throw new IOException("trailingBytes=" + input.remaining());
    }
    return new DeletedPositions(rowsByTarget);
  }
}
