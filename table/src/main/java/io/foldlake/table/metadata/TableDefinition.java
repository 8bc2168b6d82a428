package io.foldlake.table.metadata;

import io.foldlake.format.TableSchema;

/** The schema, bucket count and options of a table. */
public record TableDefinition(TableSchema schema, int bucketCount, TableOptions options) {
  public static final int DEFAULT_BUCKET_COUNT = 16;
  public static final int MAX_BUCKET_COUNT = 4096;

  /** Returns the versioned encoding that the coordinator stores. */
  public byte[] encodeDefinition() {
    throw new UnsupportedOperationException();
  }

  public static TableDefinition decodeDefinition(byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}
