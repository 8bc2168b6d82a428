package io.foldlake.node;

import io.foldlake.cluster.NodeRole;
import io.foldlake.common.FoldlakeException;
import java.util.List;

/**
 * The division of a node's memory limit.
 *
 * @param hasTableRole whether the node is a worker or a gateway, and so caches table content
 * @param gatewayBytes the part of {@code directBytes} for Flight messages and the changelog cache
 * @param changelogCacheBytes the cache's part of {@code gatewayBytes}
 * @param sqlBytes DuckDB's memory, which is allocated only while queries run
 */
record MemoryPlan(
    boolean hasTableRole,
    long heapBytes,
    long directBytes,
    long gatewayBytes,
    long changelogCacheBytes,
    long sqlBytes) {
  private static final long MIB = 1 << 20;

  /** G1's card tables, bitmaps and remembered sets take up to this share of the heap size. */
  private static final int COLLECTOR_OVERHEAD_PERCENT = 6;

  /**
   * Returns the memory of all running queries. They borrow half of the direct memory, which a node
   * allocates only at its peaks; the kernel refuses their allocations while the node uses it.
   */
  long getQueryMemoryBytes() {
    return sqlBytes + directBytes / 2;
  }

  /** Throws INVALID_ARGUMENT if {@code limitBytes} is too small for {@code roles}. */
  static MemoryPlan divideLimit(long limitBytes, List<NodeRole> roles) {
    boolean hasTableRole = roles.contains(NodeRole.WORKER) || roles.contains(NodeRole.GATEWAY);
    long minLimitBytes = (hasTableRole ? 768 : 256) * MIB;
    if (limitBytes < minLimitBytes) {
      throw FoldlakeException.invalidArgument(
          "memory=%dm is less than the %dm that roles=%s need",
          limitBytes / MIB, minLimitBytes / MIB, roles);
    }
    long messageBytes =
        roles.contains(NodeRole.GATEWAY)
            ? Math.clamp(limitBytes * 15 / 100, 128 * MIB, 4096 * MIB)
            : 0;
    // Without buckets to cache, memory serves stream readers: each one that falls out of the
    // changelog cache fetches its selection again. See journal/fan-out.md.
    long extraCacheBytes =
        roles.contains(NodeRole.GATEWAY) && !roles.contains(NodeRole.WORKER)
            ? (limitBytes - minLimitBytes) / 5
            : 0;
    long gatewayBytes = messageBytes + extraCacheBytes;
    // Pooled buffers are up to a quarter larger than their content.
    long changelogCacheBytes = Math.min(messageBytes / 4, 512 * MIB) + extraCacheBytes * 4 / 5;
    long socketAndDiskBytes = Math.clamp(limitBytes / 10, 32 * MIB, 512 * MIB);
    // Classes, compiled code, compiler arenas, thread stacks and native compression state.
    long nativeBytes = (hasTableRole ? 240 : 120) * MIB + limitBytes / 50;
    long directBytes = gatewayBytes + socketAndDiskBytes;
    int sqlPercent = roles.contains(NodeRole.WORKER) ? 5 : 15;
    long sqlBytes =
        roles.contains(NodeRole.GATEWAY)
            ? 32 * MIB + (limitBytes - minLimitBytes) * sqlPercent / 100
            : 0;
    long heapBytes =
        (limitBytes - directBytes - nativeBytes - sqlBytes)
            * 100
            / (100 + COLLECTOR_OVERHEAD_PERCENT);
    return new MemoryPlan(
        hasTableRole, heapBytes, directBytes, gatewayBytes, changelogCacheBytes, sqlBytes);
  }
}
