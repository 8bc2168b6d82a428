package io.foldlake.common.packing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BitWriterTest {
  private static final int OFFSET = 3;

  @Test
  void writesEveryWidthAndCountOverOldContent() {
    Random random = new Random(1);
    for (int width = 1; width <= Long.SIZE; width++) {
      for (int count = 0; count <= 35; count++) {
        long base = random.nextLong();
        long[] values = new long[count];
        BitSet expectedBits = new BitSet();
        for (int index = 0; index < count; index++) {
          long value = random.nextLong() >>> (Long.SIZE - width);
          values[index] = base + value;
          for (int bit = 0; bit < width; bit++) {
            expectedBits.set(index * width + bit, ((value >>> bit) & 1) == 1);
          }
        }
        int end = OFFSET + (count * width + 7) / Byte.SIZE;
        byte[] output = new byte[end + PackedFormat.PADDING_BYTES];
        Arrays.fill(output, (byte) -1);
        BitWriter.writeValues(values, count, base, width, output, OFFSET);
        assertThat(Arrays.copyOf(output, OFFSET)).containsOnly(-1);
        assertThat(BitSet.valueOf(Arrays.copyOfRange(output, OFFSET, end)))
            .as("width=%d count=%d", width, count)
            .isEqualTo(expectedBits);
      }
    }
  }
}
