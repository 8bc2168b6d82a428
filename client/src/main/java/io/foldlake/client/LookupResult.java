package io.foldlake.client;

import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * The rows that one lookup found in one snapshot. The caller closes it.
 *
 * @param rows every column of the table, and {@code _request_index}: the index of the row's key in
 *     the request
 */
public record LookupResult(long snapshotId, VectorSchemaRoot rows) implements AutoCloseable {
  @Override
  public void close() {
    rows.close();
  }
}
