package io.foldlake.cluster;

import io.foldlake.cluster.PlacementMap.Member;
import java.util.List;

/**
 * The holders of one placement group, each list in order of preference. In a cluster with fewer
 * failure domains than replicas, each member's {@code failureDomain} is its node id.
 *
 * @param spares receive a put in place of a replica that is slow, full or unreachable
 * @param holderIds every node that can hold a copy: replicas, spares, then former holders
 */
public record PlacementGroup(List<Member> replicas, List<Member> spares, List<String> holderIds) {
  public List<String> getReplicaIds() {
    return holderIds.subList(0, replicas.size());
  }
}
