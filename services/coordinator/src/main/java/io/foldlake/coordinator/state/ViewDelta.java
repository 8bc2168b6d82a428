package io.foldlake.coordinator.state;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.runtime.ClockSteps;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The changes of the replicated part of the cluster view since some state version. State versions
 * are the same on every member, so a delta stays small across leader changes.
 *
 * @param version the state version of the last change of the view
 * @param retainedNodeIds all node ids, if a node was removed; otherwise null
 * @param retainedTableIds all table ids, if a table was dropped; otherwise null
 * @param placement null if unchanged
 * @param clockSteps null if unchanged
 */
public record ViewDelta(
    long version,
    List<NodeInfo> changedNodes,
    @Nullable List<String> retainedNodeIds,
    List<TableAssignment> changedTables,
    @Nullable List<String> retainedTableIds,
    @Nullable PlacementMap placement,
    @Nullable ClockSteps clockSteps) {
  /** The version of a receiver that has no view yet. */
  public static final long NO_VERSION = -1;

  public ClusterView applyTo(ClusterView view) {
    return new ClusterView(
        mergeEntries(view.nodes(), changedNodes, NodeInfo::nodeId, retainedNodeIds),
        view.suspectedNodeIds(),
        placement == null ? view.placement() : placement,
        mergeEntries(view.tables(), changedTables, TableAssignment::tableId, retainedTableIds),
        clockSteps == null ? view.clockSteps() : clockSteps);
  }

  private static <V> SortedMap<String, V> mergeEntries(
      SortedMap<String, V> entries,
      List<V> changedValues,
      Function<V, String> getKey,
      @Nullable List<String> retainedKeys) {
    if (changedValues.isEmpty() && retainedKeys == null) {
      return entries;
    }
    SortedMap<String, V> merged = new TreeMap<>(entries);
    changedValues.forEach(value -> merged.put(getKey.apply(value), value));
    if (retainedKeys != null) {
      merged.keySet().retainAll(new HashSet<>(retainedKeys));
    }
    return Collections.unmodifiableSortedMap(merged);
  }
}
