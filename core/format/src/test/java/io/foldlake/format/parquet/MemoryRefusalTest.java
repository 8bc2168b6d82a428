package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.HeapGuard;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryRefusalTest {
  private static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false),
          new ColumnDefinition(2, "text", ColumnType.of(ColumnType.Kind.STRING), false));

  @Test
  void doesNotReportAnIntactFileAsCorrupt() {
    RowBatch rows = new RowBatchBuilder(COLUMNS).addRow(1L, "a".repeat(7 << 20)).buildBatch();
    EncodedFile encoded =
        DataFileWriter.writeFile(
            new TableSchema(COLUMNS, List.of(0)), List.of(new ChangeBatch(rows, new BitSet())));
    DataFile file = new MemoryFile(encoded).openFile(new PageCache(1 << 20));
    HeapGuard.setAdmission(_ -> {
      throw new FoldlakeException(ErrorCode.BACKPRESSURE, "injected refusal");
    });
    try {
      assertThatThrownBy(() -> file.createReader(COLUMNS, 1, false).readRows(0, 1))
          .hasMessage("BACKPRESSURE: injected refusal");
    } finally {
      HeapGuard.setAdmission(_ -> {});
    }
    assertThat(file.createReader(COLUMNS, 1, false).readRows(0, 1).isSameRow(0, rows, 0)).isTrue();
  }
}
