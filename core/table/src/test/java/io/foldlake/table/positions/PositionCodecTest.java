package io.foldlake.table.positions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.table.files.SliceId;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

final class PositionCodecTest {
  private static byte[] encodePositions(DeletedPositions positions) {
    ByteBuffer bytes = ByteBuffer.allocate(PositionCodec.computeSizeBytes(positions));
    PositionCodec.encodePositions(positions, bytes);
    assertThat(bytes.hasRemaining()).isFalse();
    return bytes.array();
  }

  private static DeletedPositions createPositions() {
    Map<SliceId, RoaringBitmap> rowsByTarget = new LinkedHashMap<>();
    rowsByTarget.put(new SliceId(-1, 0), RoaringBitmap.bitmapOf(0, 70_000, 1_000_000));
    rowsByTarget.put(new SliceId(-1, 9), RoaringBitmap.bitmapOfRange(5, 100_000));
    return new DeletedPositions(rowsByTarget);
  }

  @Test
  void encodesExampleOfSpecification() {
    DeletedPositions positions =
        new DeletedPositions(
            Map.of(new SliceId(0x0102030405060708L, 16), RoaringBitmap.bitmapOf(3, 5)));
    assertThat(HexFormat.of().formatHex(encodePositions(positions)))
        .isEqualTo(
            "464c4450"
                + "01000000"
                + "01000000"
                + "0807060504030201"
                + "10000000"
                + "14000000"
                + "3a30000001000000000001001000000003000500");
  }

  @Test
  void decodesWhatItEncodes() {
    assertThat(
            PositionCodec.decodePositions(
                ByteBuffer.wrap(encodePositions(createPositions())), "list"))
        .isEqualTo(createPositions());
  }

  @Test
  void refusesEveryTruncationAndUnknownVersion() {
    byte[] bytes = encodePositions(createPositions());
    for (int length = 0; length < bytes.length; length++) {
      ByteBuffer truncated = ByteBuffer.wrap(bytes, 0, length);
      assertThatThrownBy(() -> PositionCodec.decodePositions(truncated, "list"))
          .hasMessageStartingWith("DATA_UNAVAILABLE");
    }
    bytes[4] = 2;
    assertThatThrownBy(() -> PositionCodec.decodePositions(ByteBuffer.wrap(bytes), "list"))
        .hasMessageContaining("version=2");
  }

  @Test
  void givesTypedErrorOrValidBitmapsForMutatedBytes() {
    SplittableRandom random = new SplittableRandom(1);
    int refusedCount = 0;
    for (int trial = 0; trial < 5000; trial++) {
      byte[] bytes = encodePositions(createPositions());
      bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
      try {
        assertThat(
                PositionCodec.decodePositions(ByteBuffer.wrap(bytes), "list")
                    .rowsByTarget()
                    .values())
            .allMatch(RoaringBitmap::validate);
      } catch (FoldlakeException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_UNAVAILABLE);
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }
}
