package io.foldlake.format.parquet;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.TableSchema;
import java.util.List;

/** Encodes data files in memory. */
public final class DataFileWriter {
  private DataFileWriter() {}

  /**
   * Encodes at least one row. The rows have the columns of {@code schema} and are sorted by bucket
   * and key, with no key twice. The deletes of a batch are tombstones, whose non-key values are not
   * preserved.
   */
  public static EncodedFile writeFile(TableSchema schema, List<ChangeBatch> batches) {
    throw new UnsupportedOperationException();
  }
}
