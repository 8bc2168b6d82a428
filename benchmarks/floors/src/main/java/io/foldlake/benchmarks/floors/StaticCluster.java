package io.foldlake.benchmarks.floors;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.Membership;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.PlacementPlanner;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.rpc.NettyTransport;
import io.foldlake.runtime.ClockSteps;
import io.foldlake.runtime.LocalDisk;
import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.OrphanCollector;
import io.foldlake.storage.ReplicatedObjectStore;
import io.foldlake.storage.StorageNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Storage nodes in this process, with a fixed placement and no coordinator. */
final class StaticCluster {
  private final SortedMap<String, NodeInfo> nodes = new TreeMap<>();
  private volatile ClusterView view = ClusterView.createEmpty();

  /** Returns the store of the first node. */
  ReplicatedObjectStore startNodes(Resources resources, Scheduler scheduler, Path directory)
      throws IOException {
    List<Member> members = new ArrayList<>();
    while (members.size() < PutCases.REPLICA_COUNT) {
      String nodeId = "node" + members.size();
      var transport = resources.addResource(new NettyTransport(Encryption.HOST, 0, scheduler));
      var node =
          new NodeInfo(
              nodeId, transport.getLocalAddress(), null, List.of(NodeRole.STORAGE), nodeId, false);
      nodes.put(nodeId, node);
      members.add(new Member(node, transport));
    }
    PlacementPlanner planner = new PlacementPlanner();
    setPlacement(PlacementMap.createEmpty(PutCases.REPLICA_COUNT));
    // The planner places a node only after it has seen it for some seconds.
    for (int second = 0; view.placement().listNodeIds().size() < members.size(); second++) {
      planner
          .planPlacement(view, Map.of(), Duration.ofSeconds(second).toNanos())
          .ifPresent(this::setPlacement);
    }
    List<ReplicatedObjectStore> stores = new ArrayList<>();
    for (Member member : members) {
      var disk = new LocalDisk(resources.createDirectory(directory));
      var storage =
          resources.addResource(
              new StorageNode(scheduler, member.transport, member, disk, (_, _) -> List.of()));
      storage.start(OrphanCollector.NONE);
      stores.add(new ReplicatedObjectStore(scheduler, member.transport, member, storage));
    }
    return stores.getFirst();
  }

  private void setPlacement(PlacementMap placement) {
    view = new ClusterView(nodes, new TreeSet<>(), placement, new TreeMap<>(), ClockSteps.NONE);
  }

  private final class Member implements Membership {
    private final NodeInfo node;
    private final NettyTransport transport;

    Member(NodeInfo node, NettyTransport transport) {
      this.node = node;
      this.transport = transport;
    }

    @Override
    public NodeInfo getLocalNode() {
      return node;
    }

    @Override
    public ClusterView getView() {
      return view;
    }

    @Override
    public ClusterView refreshView() {
      return view;
    }

    @Override
    public long getClusterTimeMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public void addViewListener(Consumer<ClusterView> listener) {}

    @Override
    public void setStorageStatus(StorageStatus status) {}
  }
}
