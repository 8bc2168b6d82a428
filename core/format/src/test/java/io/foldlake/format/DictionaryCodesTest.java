package io.foldlake.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryCodesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256, 257, 384, 500})
  void sumsTheLengthsOfEveryRange(int rowCount) {
    // The length of each entry is its code.
    StringDictionary dictionary = new StringDictionary();
    IntStream.rangeClosed(1, 64)
        .forEach(length -> dictionary.appendEntry(new byte[length], 0, length));
    Random random = new Random(rowCount);
    char[] codes = new char[rowCount];
    IntStream.range(0, rowCount).forEach(row -> codes[row] = (char) random.nextInt(65));
    BytesColumn column = new BytesColumn(dictionary, codes, null);
    for (int from = 0; from <= rowCount; from++) {
      long expectedLength = 0;
      for (int to = from; to <= rowCount; to++) {
        assertThat(column.sumLengths(from, to)).isEqualTo(expectedLength);
        expectedLength += to < rowCount ? codes[to] : 0;
      }
    }
  }
}
