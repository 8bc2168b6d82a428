package io.foldlake.table.files;

import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.ChangelogReader;
import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RangeReader;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.DataFileWriter;
import io.foldlake.format.parquet.EncodedFile;
import io.foldlake.runtime.RecordCodec;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A changelog file that slices name in place of a data file, until a merge rewrites them. See
 * docs/formats/changelog-file.md and journal/unflushed-files.md.
 */
final class UnflushedFile {
  private UnflushedFile() {}

  /** Returns about the size of all changes in memory, without decoding them. */
  static long estimateDecodedBytes(ChangelogReader reader) {
    List<ColumnDefinition> columns = readSchema(reader).columns();
    return IntStream.range(0, reader.getBatchCount())
        .mapToObj(reader::readBatch)
        .mapToLong(batch -> columns.stream().mapToLong(batch::estimateDecodedBytes).sum())
        .sum();
  }

  private static TableSchema readSchema(ChangelogReader reader) {
    return RecordCodec.decodeRecord(reader.getTableSchema(), TableSchema.class);
  }

  /** Returns the new rows as a data file in one buffer. Every node gets the same bytes. */
  static EncodedFile convertToDataFile(ChangelogReader reader) {
    TableSchema schema = readSchema(reader);
    List<RowBatch> batches = new ArrayList<>();
    var kinds = new ByteArrayOutputStream();
    for (int index = 0; index < reader.getBatchCount(); index++) {
      ChangelogBatch batch = reader.readBatch(index);
      batches.add(batch.decodeRows(schema.columns()));
      kinds.writeBytes(batch.decodeKinds());
    }
    ChangeBatch rows =
        selectNewRows(schema, RowBatch.concatenateBatches(batches), kinds.toByteArray());
    EncodedFile file = DataFileWriter.writeFile(schema, List.of(rows));
    ByteBuffer content = ByteBuffer.allocate(file.sizeBytes());
    file.content().forEach(content::put);
    return new EncodedFile(List.of(content.flip()), file.sizeBytes(), file.rowCount());
  }

  /** Returns a reader that calls {@code converter} once for each call of its own. */
  static RangeReader createReader(Supplier<EncodedFile> converter) {
    return new RangeReader() {
      @Override
      public ByteBuffer readRange(long offset, int length) {
        return copyRange(converter.get(), Math.toIntExact(offset), length);
      }

      @Override
      public List<ByteBuffer> readRanges(int[] offsets, int[] lengths) {
        if (offsets.length == 0) {
          return List.of();
        }
        EncodedFile file = converter.get();
        return IntStream.range(0, offsets.length)
            .mapToObj(index -> copyRange(file, offsets[index], lengths[index]))
            .toList();
      }
    };
  }

  /** Copies, because a cached page must not retain the whole file. */
  private static ByteBuffer copyRange(EncodedFile file, int offset, int length) {
    return ByteBuffer.allocate(length).put(file.content().getFirst().slice(offset, length)).flip();
  }

  /** Selects each key's last change, unless the key is absent both before and after its changes. */
  private static ChangeBatch selectNewRows(TableSchema schema, RowBatch changes, byte[] kinds) {
    KeyColumn keys = KeyColumn.encodeKeys(schema, changes.selectColumns(schema.keyIndexes()));
    int[] rows = new int[kinds.length];
    int rowCount = 0;
    BitSet tombstones = new BitSet();
    for (int firstRow = 0, row = 0; row < kinds.length; row++) {
      if (row + 1 == kinds.length || keys.compareKey(row, keys, row + 1) != 0) {
        boolean isDelete = kinds[row] == ChangelogWriter.DELETE;
        if (!isDelete || kinds[firstRow] != ChangelogWriter.INSERT) {
          tombstones.set(rowCount, isDelete);
          rows[rowCount++] = row;
        }
        firstRow = row + 1;
      }
    }
    return new ChangeBatch(changes.selectRows(rows, 0, rowCount), tombstones);
  }
}
