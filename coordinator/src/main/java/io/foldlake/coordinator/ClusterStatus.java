package io.foldlake.coordinator;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.StorageStatus;
import java.util.SortedMap;

/** The coordinator leader's knowledge of the cluster; {@code storage} is keyed by node id. */
public record ClusterStatus(
    ClusterView view, String leaderNodeId, SortedMap<String, StorageStatus> storage) {}
