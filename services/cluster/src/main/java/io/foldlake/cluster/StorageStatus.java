package io.foldlake.cluster;

/**
 * What a storage node reports in its heartbeats.
 *
 * @param reserveBytes the free space below which the node takes no copies of commits
 * @param underReplicatedCount its damaged copies, plus the objects for which it is the first holder
 *     and which a replica lacks or cannot confirm; the sum over nodes describes the cluster
 * @param repairedPlacementVersion the latest generation under which it has refused older puts,
 *     confirmed all its objects on their replicas and trimmed the copies that belong elsewhere
 * @param isCountOutdated whether a restart or a new generation may have left objects
 *     under-replicated that are not counted yet
 * @param deletedBytes the space that deleted objects still take in segments
 * @param growthBytesPerSecond the recent decrease of {@code freeBytes}
 * @param isDrained whether the node is draining, takes no further copy, and has listed none on its
 *     disk. {@code objectCount} is an estimate, and does not show that
 * @param hasFailedDisk whether the latest probe of a volume failed or is stalled
 * @param lossVersion changes whenever copies can have been lost: at a start, and on damage
 * @param lacksClusterRecord whether a catalog check would take the node for an emptied one
 */
public record StorageStatus(
    long capacityBytes,
    long reserveBytes,
    long freeBytes,
    long usedBytes,
    long objectCount,
    long underReplicatedCount,
    long repairedPlacementVersion,
    boolean isCountOutdated,
    long deletedBytes,
    long growthBytesPerSecond,
    boolean isDrained,
    boolean hasFailedDisk,
    long lossVersion,
    boolean lacksClusterRecord) {}
