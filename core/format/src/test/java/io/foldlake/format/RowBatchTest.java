package io.foldlake.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowBatchTest {
  private static List<Object> getRow(RowBatch batch, int row) {
    return batch.columns().stream().map(column -> RandomTable.getBits(column, row)).toList();
  }

  private static List<List<Object>> getRows(RowBatch batch) {
    return IntStream.range(0, batch.rowCount()).mapToObj(row -> getRow(batch, row)).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 64, 65, 300, 1000})
  void copiesRows(int rowCount) {
    RandomTable table = new RandomTable(rowCount, rowCount);
    SplittableRandom random = new SplittableRandom(rowCount);
    List<RowBatch> parts =
        table.splitRows().stream()
            .map(ChangeBatch::rows)
            .filter(part -> part.rowCount() > 0)
            .toList();
    assertThat(getRows(RowBatch.concatenateBatches(parts))).isEqualTo(getRows(table.rows));
    assertThat(getRows(RowBatch.decodeBatch(table.rows.encodeBatch())))
        .isEqualTo(getRows(table.rows));

    int[] allRows = IntStream.range(0, table.rows.rowCount()).toArray();
    assertThat(table.rows.selectRows(allRows, 0, allRows.length)).isSameAs(table.rows);
    assertThat(table.rows.selectRows(allRows, 0, allRows.length - 1).rowCount())
        .isEqualTo(allRows.length - 1);

    int[] rows = random.ints(200, 0, table.rows.rowCount()).toArray();
    assertThat(getRows(table.rows.selectRows(rows, 30, 170)))
        .isEqualTo(Arrays.stream(rows, 30, 170).mapToObj(row -> getRow(table.rows, row)).toList());

    // Few rows are gathered one by one, and many by source in several blocks.
    int gatheredCount = 5 * rowCount;
    int[] sources = random.ints(gatheredCount + 50, 0, parts.size()).toArray();
    int[] sourceRows =
        Arrays.stream(sources)
            .map(source -> random.nextInt(parts.get(source).rowCount()))
            .toArray();
    assertThat(getRows(RowBatch.gatherRows(parts, sources, sourceRows, gatheredCount)))
        .isEqualTo(
            IntStream.range(0, gatheredCount)
                .mapToObj(row -> getRow(parts.get(sources[row]), sourceRows[row]))
                .toList());
  }

  @Test
  void encodesExtremeValuesBesideZeros() {
    long[] candidates = {
      0, 1, -1, 254, 255, 256, 1L << 56, Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE
    };
    for (long first : candidates) {
      for (long second : candidates) {
        RowBatch rows =
            new RowBatch(3, List.of(new LongColumn(3, new long[] {first, 0, second}, null)));
        assertThat(getRows(RowBatch.decodeBatch(rows.encodeBatch()))).isEqualTo(getRows(rows));
      }
    }
  }

  @Test
  void rejectsEveryTruncatedEncoding() {
    ByteBuffer encoded = new RandomTable(3, 5).rows.encodeBatch();
    for (int length = 0; length < encoded.remaining(); length++) {
      ByteBuffer truncated = encoded.slice(0, length);
      assertThatThrownBy(() -> RowBatch.decodeBatch(truncated))
          .hasMessageStartingWith("INVALID_ARGUMENT: malformed row batch");
    }
  }
}
