package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.format.Bitmaps;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodeFilterTest {
  private static final int CODE_COUNT = 500;
  private static final ColumnLayout LAYOUT =
      new ColumnLayout(
          1, PhysicalType.BYTE_ARRAY, Encoding.DICTIONARY, false, false, 13, 0, 1, 0, 1);

  private final SplittableRandom random = new SplittableRandom(1);

  /** With a {@code bitWidth} of 0, all codes must be equal. */
  private static DataPage createPage(int[] codes, int bitWidth) {
    BitSet bits = new BitSet();
    for (int bit = 0; bit < codes.length * bitWidth; bit++) {
      bits.set(bit, ((codes[bit / bitWidth] >>> (bit % bitWidth)) & 1) == 1);
    }
    byte[] data = Arrays.copyOf(bits.toByteArray(), codes.length * bitWidth / 8 + 2 * Long.BYTES);
    long base = bitWidth == 0 ? codes[0] : 0;
    return new DataPage(data, DataPage.ALL_VALID, 0, codes.length, bitWidth, base, 0, null, LAYOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 8, 9, 17, 64, 65, 300, 4096, 5000})
  void clearsExactlyTheBitsOfMismatchingCodes(int entryCount) {
    byte[] matches = new byte[entryCount];
    IntStream.range(0, entryCount).forEach(code -> matches[code] = (byte) random.nextInt(2));
    CodeFilter filter = new CodeFilter(matches);
    for (int pageIndex = 0; pageIndex < 200; pageIndex++) {
      int bitWidth = random.nextInt(17);
      int[] codes = random.ints(CODE_COUNT, 0, Math.min(entryCount, 1 << bitWidth)).toArray();
      if (bitWidth == 0) {
        Arrays.fill(codes, random.nextInt(entryCount));
      }
      int firstIndex = random.nextInt(CODE_COUNT);
      int from = random.nextInt(130);
      int to = from + random.nextInt(CODE_COUNT - firstIndex + 1);
      long[] selection = random.longs(Bitmaps.getWordCount(to) + 1).toArray();
      BitSet expected = BitSet.valueOf(selection);
      IntStream.range(from, to)
          .filter(bit -> matches[codes[firstIndex + bit - from]] == 0)
          .forEach(expected::clear);

      filter.filterCodes(createPage(codes, bitWidth), firstIndex, selection, from, to);

      assertThat(BitSet.valueOf(selection)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6, 12, 13})
  void refusesACodeOutsideTheDictionary(int bitWidth) {
    CodeFilter filter = new CodeFilter(new byte[] {1, 0, 1});
    for (int invalidIndex = 0; invalidIndex < 70; invalidIndex++) {
      int[] codes = random.ints(70, 0, 3).toArray();
      codes[invalidIndex] = 3;
      DataPage page = createPage(codes, bitWidth);

      assertThatThrownBy(() -> filter.filterCodes(page, 0, new long[] {-1, -1}, 0, codes.length))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }
}
