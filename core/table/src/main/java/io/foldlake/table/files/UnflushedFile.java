package io.foldlake.table.files;

import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.ChangelogReader;
import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.KeyColumn;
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

/**
 * A changelog file that slices name in place of a data file, until a merge rewrites them. See
 * docs/formats/changelog-file.md and journal/unflushed-files.md.
 */
final class UnflushedFile {
  private UnflushedFile() {}

  /** Returns the data file that {@code changelog} stands for. Every node gets the same bytes. */
  static ByteBuffer convertToDataFile(ByteBuffer changelog) {
    ChangelogReader reader = ChangelogReader.wrapFile(changelog);
    TableSchema schema = RecordCodec.decodeRecord(reader.getTableSchema(), TableSchema.class);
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
    return content.flip();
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
