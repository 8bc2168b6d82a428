package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.format.Column;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.Columns;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RandomTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class DataFileCorruptionTest {
  @Test
  void rejectsEveryTruncation() {
    RandomTable table = new RandomTable(1, 40);
    byte[] bytes = new MemoryFile(DataFileWriter.writeFile(table.schema, table.splitRows())).bytes;
    for (int length = 0; length < bytes.length; length++) {
      MemoryFile truncated = new MemoryFile(Arrays.copyOf(bytes, length));
      assertThatThrownBy(() -> truncated.openFile(new PageCache(0)))
          .isInstanceOf(CorruptFileException.class);
    }
  }

  @Test
  void rejectsUnknownFormatVersion() {
    RandomTable table = new RandomTable(1, 40);
    MemoryFile file = new MemoryFile(DataFileWriter.writeFile(table.schema, table.splitRows()));
    file.bytes[
            file.bytes.length
                - FileDirectory.getTailLength(ByteBuffer.wrap(file.bytes), file.bytes.length)] =
        3;
    assertThatThrownBy(() -> file.openFile(new PageCache(0)))
        .hasMessage(
            "DATA_UNAVAILABLE: corrupt data file=test.parquet: format_version=3 is outside [1, 2]");
  }

  /**
   * A changed value cannot be detected, since checksums are the store's; any other outcome than a
   * result or the typed error fails.
   */
  @Test
  void mutatedFilesAreReadOrRejected() {
    int rejectedCount = 0;
    for (int seed = 0; seed < Integer.getInteger("seedCount", 16); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RandomTable table = new RandomTable(seed, seed % 8 == 0 ? 2500 : 150);
      byte[] bytes =
          new MemoryFile(DataFileWriter.writeFile(table.schema, table.splitRows())).bytes;
      int[] blockOffsets =
          FileDirectory.readDirectory(ByteBuffer.wrap(bytes), bytes.length).blockOffsets();
      int directoryOffset =
          bytes.length - FileDirectory.getTailLength(ByteBuffer.wrap(bytes), bytes.length);
      for (int attempt = 0; attempt < 400; attempt++) {
        byte[] mutated = bytes.clone();
        for (int count = random.nextInt(1, 3); count > 0; count--) {
          int offset =
              switch (random.nextInt(4)) {
                case 0 -> random.nextInt(bytes.length);
                case 1 -> directoryOffset + random.nextInt(300);
                default -> blockOffsets[random.nextInt(blockOffsets.length)] + random.nextInt(48);
              };
          mutated[offset] =
              (byte)
                  (random.nextBoolean()
                      ? random.nextInt()
                      : mutated[offset] ^ (1 << random.nextInt(8)));
        }
        try {
          readEverything(table, new MemoryFile(mutated).openFile(new PageCache(1 << 24)));
        } catch (CorruptFileException expected) {
          rejectedCount++;
        }
      }
    }
    assertThat(rejectedCount).isGreaterThan(1000);
  }

  private static void readEverything(RandomTable table, DataFile file) {
    int rowCount = file.getRowCount();
    RowReader reader = file.createReader(table.schema.columns(), rowCount, true);
    assertThat(reader.readRows(0, rowCount).rowCount()).isEqualTo(rowCount);
    reader.readTombstones(0, rowCount);
    file.gatherRows(table.schema.columns(), new int[] {0, rowCount / 2, rowCount - 1}, 0, 3);
    KeyColumn keys = table.encodeKeys(table.rows);
    int[] keyIndexes = IntStream.range(0, keys.rowCount()).toArray();
    file.findKeys(
        keys,
        keys.computeHashes(),
        keyIndexes,
        0,
        keyIndexes.length,
        0,
        rowCount,
        new int[keyIndexes.length],
        new int[keyIndexes.length]);
    for (int index = 0; index < table.schema.columns().size(); index++) {
      Column operand = Columns.sliceRows(table.rows.columns().get(index), 0, 1);
      if (!operand.isNull(0)) {
        file.pruneRows(
            List.of(
                new ColumnFilter(
                    table.schema.columns().get(index), ColumnFilter.Operator.EQUAL, operand)),
            0,
            rowCount);
      }
    }
  }
}
