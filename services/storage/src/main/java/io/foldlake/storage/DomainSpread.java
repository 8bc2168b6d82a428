package io.foldlake.storage;

import io.foldlake.cluster.Placement;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The failure domains that the copies of a put must span in a cluster with fewer domains than
 * replicas: a majority of them, so at least two. Any copies satisfy it in another cluster.
 */
final class DomainSpread {
  private final Map<String, String> domainsByNodeId;
  private final Set<String> availableDomains = new TreeSet<>();
  private final int requiredCount;

  /** The map can keep a removed node for its replica count, but such a node takes no copy. */
  DomainSpread(Placement placement, Predicate<String> isStorageNode) {
    domainsByNodeId = placement.getSharedDomainsByNodeId();
    domainsByNodeId.forEach((nodeId, domain) -> {
      if (isStorageNode.test(nodeId)) {
        availableDomains.add(domain);
      }
    });
    requiredCount = availableDomains.size() / 2 + 1;
  }

  boolean isSatisfiedBy(Set<String> holderIds) {
    return requiredCount < 2 || collectDomains(holderIds).size() >= requiredCount;
  }

  /** Returns whether a copy on {@code nodeId} adds a domain that {@code holderIds} need. */
  boolean needsNode(String nodeId, Set<String> holderIds) {
    return !isSatisfiedBy(holderIds)
        && !collectDomains(holderIds).contains(domainsByNodeId.get(nodeId));
  }

  String describeMissingDomains(Set<String> holderIds) {
    Set<String> missingDomains = new TreeSet<>(availableDomains);
    missingDomains.removeAll(collectDomains(holderIds));
    return "it needs copies in %d failure domains, and failure_domains=%s took none; start their nodes, or run cluster remove for lost ones"
        .formatted(requiredCount, missingDomains);
  }

  private Set<String> collectDomains(Set<String> holderIds) {
    return holderIds.stream().map(domainsByNodeId::get).collect(Collectors.toSet());
  }
}
