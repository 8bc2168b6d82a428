package io.foldlake.server.protocol;

import java.util.List;
import java.util.Map;

/**
 * Where clients best send the work of a table that need not be on its owners.
 *
 * @param commitGateways the node ids to prefer for small commits, or none for any
 * @param relays by owner, the gateway that serves some of its clients
 */
public record RoutingHints(List<String> commitGateways, Map<String, Relay> relays) {
  public static final RoutingHints NONE = new RoutingHints(List.of(), Map.of());

  /**
   * {@code readerPercent} of the readers use {@code nodeId}, and all lookups if it {@code
   * takesLookups}.
   */
  public record Relay(String nodeId, int readerPercent, boolean takesLookups) {}

  /** Returns a hash of {@code bucketOwners} and the relays, which is equal on all nodes. */
  public int computeRoutingVersion(List<String> bucketOwners) {
    return 31 * bucketOwners.hashCode() + relays.hashCode();
  }
}
