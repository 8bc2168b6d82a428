package io.foldlake.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes of a cluster and the state of its replication. */
public record ClusterDescription(
    @Nullable String leader,
    int replicaCount,
    long placementVersion,
    @JsonProperty("rebalancing") boolean isRebalancing,
    long underReplicatedCount,
    List<Node> nodes) {

  /**
   * One member of the cluster; {@code endpoint} is the address of its gateway. {@code release} and
   * {@code protocolVersion} are null until the current leader has received its heartbeat.
   */
  public record Node(
      String id,
      String address,
      @Nullable String endpoint,
      List<String> roles,
      String failureDomain,
      @JsonProperty("alive") boolean isAlive,
      @JsonProperty("draining") boolean isDraining,
      long freeBytes,
      long usedBytes,
      long objectCount,
      long underReplicatedCount,
      @Nullable String release,
      @Nullable Integer protocolVersion) {}
}
