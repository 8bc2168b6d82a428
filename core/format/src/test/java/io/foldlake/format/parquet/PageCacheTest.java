package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnType;
import io.foldlake.format.TableSchema;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageCacheTest {
  private static final int ROW_COUNT = 20_000;
  private static final TableSchema SCHEMA = Shipments.createSchema(ColumnType.Kind.INT64);
  private static final EncodedFile SHIPMENTS =
      DataFileWriter.writeFile(SCHEMA, Shipments.generateBatches(SCHEMA, ROW_COUNT, 1));
  private static final int[] ROWS =
      IntStream.range(0, ROW_COUNT / 100).map(index -> 100 * index).toArray();

  private final PageCache cache = new PageCache(6L * SHIPMENTS.sizeBytes());

  private record TestFile(MemoryFile stored, DataFile file) {
    /** Returns whether the read needed the stored file. */
    boolean readRows(int rowCount) {
      int readCount = stored.readCount;
      file.gatherRows(SCHEMA.columns(), ROWS, 0, rowCount);
      return stored.readCount > readCount;
    }
  }

  private TestFile writeFile() {
    MemoryFile stored = new MemoryFile(SHIPMENTS);
    return new TestFile(stored, DataFile.openWrittenFile("test.parquet", SHIPMENTS, stored, cache));
  }

  private TestFile openFile() {
    MemoryFile stored = new MemoryFile(SHIPMENTS);
    return new TestFile(stored, stored.openFile(cache));
  }

  @Test
  void hotFileSurvivesColdReadsAndWrittenFiles() {
    TestFile hotFile = writeFile();
    for (int round = 0; round < 30; round++) {
      assertThat(hotFile.readRows(ROWS.length)).isFalse();
      openFile().readRows(1);
      writeFile();
      assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(cache.getCapacityBytes());
    }
  }

  @Test
  void bulkLoadLeavesAFullCacheUnchanged() {
    TestFile firstFile = writeFile();
    for (int index = 0; index < 8; index++) {
      writeFile();
    }
    assertThat(firstFile.readRows(ROWS.length)).isFalse();
  }

  @Test
  void fileThatBecomesHotReplacesUnusedOnes() {
    for (int index = 0; index < 8; index++) {
      writeFile();
    }
    TestFile file = openFile();
    assertThat(file.readRows(1)).isTrue();
    assertThat(file.readRows(1)).isTrue();
    for (int round = 0; round < 1000; round++) {
      file.readRows(ROWS.length);
    }
    assertThat(file.readRows(ROWS.length)).isFalse();
  }
}
