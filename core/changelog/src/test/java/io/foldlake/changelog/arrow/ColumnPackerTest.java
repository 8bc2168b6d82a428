package io.foldlake.changelog.arrow;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.DictionaryEncoder;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnPackerTest {
  private static EncodedColumn compressColumn(ColumnType type, Column column) {
    return BatchCompressor.compressBatch(
            List.of(new ColumnDefinition(1, "value", type, true)),
            new RowBatch(column.rowCount(), List.of(column)),
            BufferEncoding.PACKED)
        .columns()
        .getFirst();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 62, 63, 64, 700, 20_000})
  void packsCodesToTheBytesOfTheirStrings(int rowCount) {
    var random = new SplittableRandom(rowCount);
    ColumnType type = ColumnType.of(Kind.STRING);
    for (int distinctCount : List.of(1, 2, 9, 300, 5000)) {
      for (int nullInterval : List.of(1, 3, Integer.MAX_VALUE)) {
        List<String> values =
            IntStream.rangeClosed(1, rowCount)
                .mapToObj(row ->
                    row % nullInterval == 0
                        ? null
                        : Long.toHexString(random.nextInt(distinctCount) * 0x9E3779B97F4A7C15L))
                .toList();
        var plain = (BytesColumn) ColumnValues.buildColumn(type, values);
        var encoder = new DictionaryEncoder();
        var coded =
            new BytesColumn(encoder.getDictionary(), encoder.encodeValues(plain), plain.validity());

        EncodedColumn expected = compressColumn(type, plain);
        EncodedColumn actual = compressColumn(type, coded);
        assertThat(actual.bytes()).isEqualTo(expected.bytes());
        assertThat(actual.bufferLengths()).isEqualTo(expected.bufferLengths());
        assertThat(actual.nullCount()).isEqualTo(expected.nullCount());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 20_000})
  void packsNumbersToTheBytesOfTheirPlainBuffer(int rowCount) {
    var random = new SplittableRandom(rowCount);
    for (ColumnType type :
        List.of(
            ColumnType.of(Kind.INT8),
            ColumnType.of(Kind.INT16),
            ColumnType.of(Kind.INT32),
            ColumnType.of(Kind.FLOAT),
            ColumnType.of(Kind.INT64),
            new ColumnType(Kind.DECIMAL, 18, 2, null))) {
      var column = new LongColumn(rowCount, random.longs(rowCount, -2, 2).toArray(), null);
      EncodedColumn plain =
          ColumnEncoder.encodeColumn(
              type, column, ByteBuffer.allocate(ColumnEncoder.getEncodedBytes(type, column)));
      assertThat(ByteBuffer.wrap(ColumnUnpacker.unpackBuffers(compressColumn(type, column))[1]))
          .isEqualTo(plain.getBuffer(1));
    }
  }
}
