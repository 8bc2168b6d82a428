package io.foldlake.rpc;

import io.foldlake.common.FoldlakeException;
import java.util.Objects;

/**
 * The release of a node, and the version of its node-to-node messages. The compatibility rule is in
 * docs/formats/transport.md.
 */
public record NodeVersion(String release, int protocolVersion) {
  /**
   * Increases by 1 in each release that changes a message. Version 1 has no compatible successor.
   */
  public static final int PROTOCOL_VERSION = 4;

  /** The only method that a node answers for callers of any version. Its messages never change. */
  public static final String GET_VERSIONS_METHOD_NAME = "coordinator.getVersions";

  private static final int MIN_COMPATIBLE_VERSION = 2;

  /** Tests set the system property to run a node as another release. */
  public static final NodeVersion LOCAL =
      new NodeVersion(
          Objects.requireNonNullElse(
              NodeVersion.class.getPackage().getImplementationVersion(), "development"),
          Integer.getInteger("foldlake.protocolVersion", PROTOCOL_VERSION));

  boolean isCompatibleWith(int peerVersion) {
    return peerVersion >= MIN_COMPATIBLE_VERSION && Math.abs(peerVersion - protocolVersion) <= 1;
  }

  /** Throws INVALID_ARGUMENT, naming both versions, unless this node can run with {@code peer}. */
  public void checkCompatibility(String peerId, NodeVersion peer) {
    if (!isCompatibleWith(peer.protocolVersion)) {
      throw FoldlakeException.invalidArgument(
          "this node has %s and cannot run with node=%s, which has %s", this, peerId, peer);
    }
  }

  @Override
  public String toString() {
    return "release=%s protocol_version=%d".formatted(release, protocolVersion);
  }
}
