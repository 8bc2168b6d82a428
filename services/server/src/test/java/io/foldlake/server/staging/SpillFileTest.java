package io.foldlake.server.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.server.protocol.KeyPosition;
import io.foldlake.server.protocol.SizeSample;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import io.foldlake.table.metadata.WriteMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  private static final int LARGE_ROW_INDEX = 5003;

  @Test
  void samplesALargeRowAtItsOwnKey(@TempDir Path directory) throws IOException {
    List<ColumnDefinition> columns =
        List.of(
            new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false),
            new ColumnDefinition(2, "value", ColumnType.of(ColumnType.Kind.STRING), true));
    var definition =
        new TableDefinition(
            new TableSchema(columns, List.of(0)), 1, TableOptions.parseOptions(Map.of()));
    var rows = new RowBatchBuilder(columns);
    for (long key = 0; key <= LARGE_ROW_INDEX; key++) {
      rows.addRow(key, "a".repeat(key == LARGE_ROW_INDEX ? 1 << 20 : 1));
    }
    var block =
        StagedBlock.createBlock(definition, new ChangeBatch(rows.buildBatch(), new BitSet()));
    var file = new SpillFile(new LocalDisk(directory), "spill", definition);
    try (var scheduler = new SystemScheduler()) {
      file.writeBlocks(scheduler, List.of(block), WriteMode.DEFAULT, 16 << 20);
    }

    assertThat(file.streamLargeRows().map(SizeSample::position))
        .usingElementComparator(KeyPosition.ORDER)
        .containsExactly(block.getPosition(LARGE_ROW_INDEX));
  }

  @Test
  void findsOnlyTheBlocksOfARangeOfKeysWithALongPrefix(@TempDir Path directory) throws IOException {
    List<ColumnDefinition> columns =
        List.of(new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.STRING), false));
    var definition =
        new TableDefinition(
            new TableSchema(columns, List.of(0)), 1, TableOptions.parseOptions(Map.of()));
    var rows = new RowBatchBuilder(columns);
    for (int index = 0; index < 8; index++) {
      rows.addRow("k".repeat(SizeSample.MAX_KEY_BYTES) + index);
    }
    var changes = new ChangeBatch(rows.buildBatch(), new BitSet());
    var keys = StagedBlock.encodeKeys(definition.schema(), changes);
    int[] spilledRows = {1, 3, 5};
    var spilled = new ChangeBatch(changes.rows().selectRows(spilledRows, 0, 3), new BitSet());
    var file = new SpillFile(new LocalDisk(directory), "spill", definition);
    try (var scheduler = new SystemScheduler()) {
      // With maxChunkBytes=1, each row is a block.
      file.writeBlocks(
          scheduler, List.of(StagedBlock.createBlock(definition, spilled)), WriteMode.DEFAULT, 1);
    }

    for (int from : IntStream.range(0, 8).toArray()) {
      for (int to : IntStream.range(from + 1, 8).toArray()) {
        var range =
            new RowSelection(
                BitSet.valueOf(new long[] {1}),
                new KeyPosition(0, keys.getKey(from)),
                new KeyPosition(0, keys.getKey(to)),
                null);
        assertThat(file.findBlocks(range))
            .as("from=%d to=%d", from, to)
            .containsExactly(
                IntStream.range(0, 3)
                    .filter(index -> spilledRows[index] >= from && spilledRows[index] < to)
                    .toArray());
      }
    }
  }
}
