package io.foldlake.rpc;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.foldlake.common.FoldlakeException;
import java.util.Objects;

/**
 * The release of a node, and the version of its node-to-node messages. Only nodes of one protocol
 * version run together.
 */
@JsonFormat(shape = JsonFormat.Shape.OBJECT) // Every release reads it.
public record NodeVersion(String release, int protocolVersion) {
  /** Increases in each release that changes a message, or a format that other nodes read. */
  public static final int PROTOCOL_VERSION = 6;

  /** The only method that a node answers for callers of any version. Its messages never change. */
  public static final String GET_VERSIONS_METHOD_NAME = "coordinator.getVersions";

  public static final NodeVersion LOCAL =
      new NodeVersion(
          Objects.requireNonNullElse(
              NodeVersion.class.getPackage().getImplementationVersion(), "development"),
          PROTOCOL_VERSION);

  /** Throws INVALID_ARGUMENT, naming both versions, unless this node can run with {@code peer}. */
  public void checkCompatibility(String peerId, NodeVersion peer) {
    if (peer.protocolVersion != protocolVersion) {
      throw FoldlakeException.invalidArgument(
          "this node has %s and cannot run with node=%s, which has %s", this, peerId, peer);
    }
  }

  @Override
  public String toString() {
    return "release=%s protocol_version=%d".formatted(release, protocolVersion);
  }
}
