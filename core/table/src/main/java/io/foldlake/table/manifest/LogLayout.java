package io.foldlake.table.manifest;

/**
 * The sizes of a snapshot log's structures. Readers do not depend on them.
 *
 * @param minChainLength the number of small manifests after which a small table is checkpointed
 * @param writerSegmentBytes the size at which a merge of writer histories starts another segment
 */
record LogLayout(
    int minChainLength, int indexFanOut, int writerBlockBytes, int writerSegmentBytes) {
  static final LogLayout DEFAULT = new LogLayout(32, 64, 60 << 10, 8 << 20);
}
