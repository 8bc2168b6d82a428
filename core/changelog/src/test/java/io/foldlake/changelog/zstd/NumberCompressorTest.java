package io.foldlake.changelog.zstd;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Decompresses with the reference implementation. */
class NumberCompressorTest {
  private static final int START = 5;

  private final Random random = new Random(1);
  private final NumberCompressor compressor = new NumberCompressor();

  @Test
  void compressesValuesOfEveryDistribution() {
    int frameCount = 0;
    for (int round = 0; round < 2000; round++) {
      int valueBytes = 4 << random.nextInt(3);
      long[] values = generateValues(generateCount());
      byte[] content = encodeValues(values, valueBytes);
      byte[] target = allocateTarget(content.length);
      frameCount +=
          checkFrame(
              content,
              target,
              compressor.compressValues(values, values.length, valueBytes, target, START));
    }
    assertThat(frameCount).isGreaterThan(700);
  }

  @Test
  void compressesOffsetsOfEveryDistribution() {
    int frameCount = 0;
    for (int round = 0; round < 1000; round++) {
      int[] offsets = new int[generateCount()];
      int commonLength = random.nextInt(4) == 0 ? 0 : random.nextInt(34);
      int rareInterval = 1 << random.nextInt(14);
      for (int row = 1; row < offsets.length; row++) {
        boolean isRare = random.nextInt(rareInterval) == 0;
        offsets[row] =
            offsets[row - 1] + (isRare ? random.nextInt(8 * rareInterval) : commonLength);
      }
      byte[] content = encodeValues(Arrays.stream(offsets).asLongStream().toArray(), Integer.BYTES);
      byte[] target = allocateTarget(content.length);
      frameCount +=
          checkFrame(
              content, target, compressor.compressOffsets(offsets, offsets.length, target, START));
    }
    assertThat(frameCount).isGreaterThan(400);
  }

  @Test
  void declinesWideValues() {
    long[] values = random.longs(1000).toArray();
    assertThat(compressor.compressValues(values, 1000, 8, allocateTarget(8000), START))
        .isEqualTo(NumberCompressor.INCOMPRESSIBLE);
    long[] repeated = random.ints(1000, 0, 10).mapToLong(index -> values[index]).toArray();
    assertThat(compressor.compressValues(repeated, 1000, 8, allocateTarget(8000), START))
        .isEqualTo(NumberCompressor.UNSUITABLE);
  }

  private int generateCount() {
    return 1 + random.nextInt(2 << random.nextInt(15));
  }

  /** Each value changes some low bytes of its predecessor; rare exceptions give long lengths. */
  private long[] generateValues(int count) {
    long[] values = new long[count];
    long value = random.nextLong();
    int commonLength = random.nextInt(9);
    int rareInterval = 1 << random.nextInt(14);
    for (int row = 0; row < count; row++) {
      // The sample must not decide that all of the values are incompressible.
      boolean isRare = random.nextInt(row < 100 ? 2 : rareInterval) == 0;
      int length = isRare ? random.nextInt(9) : commonLength;
      value ^= length == 0 ? 0 : random.nextLong() >>> (Long.SIZE - Byte.SIZE * length);
      values[row] = value;
    }
    return values;
  }

  private static byte[] encodeValues(long[] values, int valueBytes) {
    byte[] content = new byte[values.length * valueBytes];
    for (int index = 0; index < content.length; index++) {
      int shift = Byte.SIZE * (index % valueBytes);
      content[index] = (byte) (values[index / valueBytes] >> Math.min(shift, Long.SIZE - 1));
    }
    return content;
  }

  private static byte[] allocateTarget(int contentBytes) {
    byte[] target = new byte[START + contentBytes + NumberCompressor.MAX_OVERHEAD_BYTES];
    Arrays.fill(target, (byte) -1);
    return target;
  }

  /** Returns the number of frames that were written. */
  private static int checkFrame(byte[] content, byte[] target, int end) {
    if (end < 0) {
      return 0;
    }
    byte[] frame = Arrays.copyOfRange(target, START, end);
    assertThat(frame.length).isLessThan(content.length);
    assertThat(Arrays.mismatch(Zstd.decompress(frame, content.length), content)).isEqualTo(-1);
    return 1;
  }
}
