package io.foldlake.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** The change columns that make scanned rows the inserts of one snapshot. */
final class InsertColumns implements AutoCloseable {
  private static final byte[] INSERT = "+I".getBytes(StandardCharsets.US_ASCII);

  private final VarCharVector kinds;
  private final BigIntVector snapshotIds;
  private final IntVector commitIndexes;

  InsertColumns(BufferAllocator allocator) {
    kinds = new VarCharVector(Field.notNullable("_kind", ArrowType.Utf8.INSTANCE), allocator);
    snapshotIds =
        new BigIntVector(Field.notNullable("_snapshot_id", new ArrowType.Int(64, true)), allocator);
    commitIndexes =
        new IntVector(Field.notNullable("_commit_index", new ArrowType.Int(32, true)), allocator);
  }

  /** Returns a view that is valid as long as {@code rows}, and until the next call. */
  VectorSchemaRoot appendColumns(VectorSchemaRoot rows, long snapshotId) {
    int rowCount = rows.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      kinds.setSafe(row, INSERT);
      snapshotIds.setSafe(row, snapshotId);
      commitIndexes.setSafe(row, 0);
    }
    List<FieldVector> vectors = new ArrayList<>(rows.getFieldVectors());
    for (FieldVector vector : List.of(kinds, snapshotIds, commitIndexes)) {
      vector.setValueCount(rowCount);
      vectors.add(vector);
    }
    return new VectorSchemaRoot(
        vectors.stream().map(FieldVector::getField).toList(), vectors, rowCount);
  }

  @Override
  public void close() {
    kinds.close();
    snapshotIds.close();
    commitIndexes.close();
  }
}
