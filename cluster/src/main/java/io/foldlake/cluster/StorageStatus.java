package io.foldlake.cluster;

/**
 * What a storage node reports in its heartbeats.
 *
 * @param repairedPlacementVersion the latest map version under which all its objects have their
 *     replicas
 */
public record StorageStatus(
    long freeBytes,
    long usedBytes,
    long objectCount,
    long underReplicatedCount,
    long repairedPlacementVersion) {}
