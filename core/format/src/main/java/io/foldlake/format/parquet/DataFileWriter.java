package io.foldlake.format.parquet;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.Columns;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Encodes data files in memory, as docs/formats/data-file.md specifies. */
public final class DataFileWriter {
  public static final int MAX_ROW_COUNT = 1 << 27;

  private DataFileWriter() {}

  /**
   * Encodes at least one row. The rows have the columns of {@code schema} and are sorted by bucket
   * and key, with no key twice. The deletes of a batch are tombstones, whose non-key values are not
   * preserved.
   */
  public static EncodedFile writeFile(TableSchema schema, List<ChangeBatch> batches) {
    return writeFile(schema, batches, -1);
  }

  /** Also preserves the tombstones' values of the column {@code versionIndex}, unless it is -1. */
  public static EncodedFile writeFile(
      TableSchema schema, List<ChangeBatch> batches, int versionIndex) {
    List<RowBatch> rows = new ArrayList<>(batches.size());
    long totalRowCount = 0;
    long decodedSizeBytes = 0;
    for (ChangeBatch batch : batches) {
      rows.add(batch.rows());
      totalRowCount += batch.rows().rowCount();
      decodedSizeBytes += batch.rows().getSizeBytes();
    }
    int rowCount = ByteReader.checkRange("row_count", totalRowCount, 1, MAX_ROW_COUNT);
    FileOutput output = new FileOutput(decodedSizeBytes + 256L * (schema.columns().size() + 2));
    output.bytes.writeInt(FileDirectory.PARQUET_MAGIC);
    output.endBlock();
    List<ColumnChunk> chunks =
        writeColumns(
            schema, rows, concatenateTombstones(batches, rowCount), versionIndex, rowCount, output);
    FooterWriter footer = new FooterWriter(output, chunks, schema.keyIndexes(), rowCount);
    writeKeyIndex(schema, rows, rowCount, footer, output);
    footer.writePageIndex();
    List<ColumnLayout> layouts = chunks.stream().map(ColumnChunk::layout).toList();
    int[] blockOffsets = output.copyBlockOffsets();
    for (int index = 0; index < schema.columns().size(); index++) {
      if (schema.columns().get(index).type().isNested()) {
        footer.writeNestedColumn(
            schema.columns().get(index),
            (BytesColumn) Columns.concatenateColumns(RowBatch.getColumns(rows, index)));
      }
    }
    new FileDirectory(
            rowCount,
            decodedSizeBytes,
            layouts,
            schema.keyIndexes(),
            BloomFilter.getSizeBytes(rowCount),
            blockOffsets)
        .writeDirectory(output.bytes);
    footer.writeFooter();
    return output.finishFile(rowCount);
  }

  private static BitSet concatenateTombstones(List<ChangeBatch> batches, int rowCount) {
    BitSet tombstones = new BitSet(rowCount);
    int firstRow = 0;
    for (ChangeBatch batch : batches) {
      BitSet deletes = batch.deletes();
      for (int row = deletes.nextSetBit(0);
          row >= 0 && row < batch.rows().rowCount();
          row = deletes.nextSetBit(row + 1)) {
        tombstones.set(firstRow + row);
      }
      firstRow += batch.rows().rowCount();
    }
    return tombstones;
  }

  private static List<ColumnChunk> writeColumns(
      TableSchema schema,
      List<RowBatch> rows,
      BitSet tombstones,
      int versionIndex,
      int rowCount,
      FileOutput output) {
    PageWriter pages = new PageWriter(output, rowCount);
    long[] scratch = new long[rowCount];
    LongChunkWriter longWriter = new LongChunkWriter(pages, scratch);
    BytesChunkWriter bytesWriter = new BytesChunkWriter(pages, scratch);
    List<ColumnChunk> chunks = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (int index = 0; index < schema.columns().size(); index++) {
      ColumnDefinition column = schema.columns().get(index);
      boolean isKey = schema.keyIndexes().contains(index);
      ColumnInput input =
          ColumnInput.prepareInput(
              column,
              RowBatch.getColumns(rows, index),
              rowCount,
              isKey || index == versionIndex ? new BitSet() : tombstones);
      chunks.add(
          column.type().isStoredAsLong()
              ? longWriter.writeChunk(input)
              : bytesWriter.writeChunk(input, isKey));
      names.add(column.name());
    }
    ColumnDefinition hidden = DataFile.TOMBSTONE_COLUMN;
    while (names.contains(hidden.name())) {
      hidden = new ColumnDefinition(hidden.fieldId(), hidden.name() + "_", hidden.type(), false);
    }
    chunks.add(longWriter.writeTombstones(hidden, tombstones));
    return chunks;
  }

  /** Writes the bloom filter, and the fence keys: the first key of each group of rows. */
  private static void writeKeyIndex(
      TableSchema schema,
      List<RowBatch> rows,
      int rowCount,
      FooterWriter footer,
      FileOutput output) {
    byte[] filter = new byte[BloomFilter.getSizeBytes(rowCount)];
    List<byte[]> fences = new ArrayList<>();
    int firstRow = 0;
    for (RowBatch batch : rows) {
      KeyColumn keys = KeyColumn.encodeKeys(schema, batch.selectColumns(schema.keyIndexes()));
      BloomFilter.insertHashes(filter, keys.computeHashes());
      for (int row = -firstRow & (KeyGroup.ROW_COUNT - 1);
          row < batch.rowCount();
          row += KeyGroup.ROW_COUNT) {
        fences.add(keys.getKey(row));
      }
      firstRow += batch.rowCount();
    }
    footer.writeBloomFilter(filter);
    ByteArrays.writeValues(
        (BytesColumn) ColumnValues.buildColumn(ColumnType.of(ColumnType.Kind.BINARY), fences),
        output.bytes);
    output.endBlock();
  }
}
