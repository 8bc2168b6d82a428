package io.foldlake.table.manifest;

/**
 * The sizes of a snapshot log's structures. Readers do not depend on them.
 *
 * @param minChainLength the number of small manifests after which a small table is checkpointed
 */
record LogLayout(int minChainLength, int indexFanOut, int writerBlockBytes) {
  static final LogLayout DEFAULT = new LogLayout(32, 64, 60 << 10);
}
