package io.foldlake.gateway.actions;

import static io.foldlake.gateway.call.JsonRequest.buildObject;

import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.coordinator.ClusterStatus;
import io.foldlake.gateway.call.GatewayContext;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.rpc.NodeVersion;
import io.foldlake.server.api.RecoveryReport;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The actions on the cluster and its nodes. Each returns a value that serializes to JSON. */
public final class ClusterActions {
  private static final StorageStatus NO_STORAGE =
      new StorageStatus(0, 0, 0, 0, 0, 0, 0, false, 0, 0, false, false, 0, false);

  private final GatewayContext context;

  public ClusterActions(GatewayContext context) {
    this.context = context;
  }

  public void registerActions(Map<String, Function<JsonRequest, Object>> actions) {
    actions.put("check_health", this::checkHealth);
    actions.put("confirm_clocks", this::confirmClocks);
    actions.put("describe_cluster", this::describeCluster);
    actions.put("describe_node", this::describeNode);
    actions.put("diagnose_cluster", this::diagnoseCluster);
    actions.put("drain_node", this::drainNode);
    actions.put("remove_node", this::removeNode);
    actions.put("recover_tables", this::recoverTables);
  }

  private Object checkHealth(JsonRequest request) {
    request.allowFields();
    return buildObject(
        "connected",
        context.nodes().canServeClients(),
        "suspected_nodes",
        context.nodes().getSuspectedNodeIds(),
        "release",
        NodeVersion.LOCAL.release());
  }

  private Object confirmClocks(JsonRequest request) {
    request.allowFields();
    context.tables().getCoordinator().confirmClocks();
    return Map.of();
  }

  private Object describeCluster(JsonRequest request) {
    request.allowFields();
    ClusterStatus status = context.tables().getCoordinator().getClusterStatus();
    PlacementMap placement = status.view().placement();
    Map<String, @Nullable Object> reply = new LinkedHashMap<>();
    reply.put("leader", status.leaderNodeId());
    reply.put("replica_count", placement.replicaCount());
    reply.put("placement_version", placement.version());
    reply.put("rebalancing", status.isRebalancing());
    reply.put("under_replicated_count", status.countUnderReplicatedObjects());
    reply.put(
        "nodes",
        status.view().nodes().values().stream().map(node -> describeMember(status, node)).toList());
    return reply;
  }

  private static Object describeMember(ClusterStatus status, NodeInfo node) {
    StorageStatus storage = status.storage().getOrDefault(node.nodeId(), NO_STORAGE);
    Map<String, @Nullable Object> reply = new LinkedHashMap<>();
    reply.put("id", node.nodeId());
    reply.put("address", node.address());
    reply.put("endpoint", node.endpoint());
    reply.put(
        "roles", node.roles().stream().map(role -> role.name().toLowerCase(Locale.ROOT)).toList());
    reply.put("failure_domain", node.failureDomain());
    NodeVersion version = status.versions().get(node.nodeId());
    reply.put("release", version == null ? null : version.release());
    reply.put("protocol_version", version == null ? null : version.protocolVersion());
    reply.put("alive", status.view().isAlive(node.nodeId()));
    reply.put("draining", node.isDraining());
    reply.put("free_bytes", storage.freeBytes());
    reply.put("used_bytes", storage.usedBytes());
    reply.put("object_count", storage.objectCount());
    reply.put("under_replicated_count", storage.underReplicatedCount());
    return reply;
  }

  private Object describeNode(JsonRequest request) {
    return request.allowFields("all").getFlag("all")
        ? buildObject("nodes", context.nodes().describeAllNodes())
        : context.nodes().describeLocalNode();
  }

  private Object diagnoseCluster(JsonRequest request) {
    request.allowFields();
    return context.nodes().diagnoseCluster();
  }

  private Object drainNode(JsonRequest request) {
    request.allowFields("node", "cancel");
    context
        .tables()
        .getCoordinator()
        .setNodeDraining(request.getName("node"), !request.getFlag("cancel"));
    return Map.of();
  }

  private Object recoverTables(JsonRequest request) {
    request.allowFields("dry_run", "allow_missing_nodes");
    return buildObject(
        "tables",
        context
            .tables()
            .recoverTables(request.getFlag("dry_run"), request.getFlag("allow_missing_nodes"))
            .stream()
            .map(ClusterActions::describeRecovery)
            .toList());
  }

  private static Object describeRecovery(RecoveryReport report) {
    Map<String, @Nullable Object> reply = new LinkedHashMap<>();
    reply.put("table", report.tableName());
    reply.put("error", report.error());
    reply.put("catalog_time_ms", report.catalogTimeMillis());
    reply.put("snapshot_id", report.snapshotId());
    reply.put("snapshot_time_ms", report.snapshotTimeMillis());
    reply.put("earliest_snapshot_id", report.snapshotFloor());
    reply.put("earliest_after_snapshot_id", report.changelogFloor());
    reply.put("notes", report.notes());
    return reply;
  }

  private Object removeNode(JsonRequest request) {
    context.tables().getCoordinator().removeNode(request.allowFields("node").getName("node"));
    return Map.of();
  }
}
