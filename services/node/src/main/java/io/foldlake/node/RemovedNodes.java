package io.foldlake.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.cluster.Membership;
import io.foldlake.runtime.Scheduler;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an empty marker file for each node that left this node's view and has not joined again.
 * {@code cluster start} reads the markers, because it chooses the nodes to start while no
 * coordinator runs.
 */
public final class RemovedNodes {
  private static final Logger LOG = LoggerFactory.getLogger(RemovedNodes.class);

  private final Membership membership;
  private final Path dataDirectory;
  private Set<String> knownNodeIds = Set.of();

  private RemovedNodes(Membership membership, Path dataDirectory) {
    this.membership = membership;
    this.dataDirectory = dataDirectory;
  }

  static void startRecording(Scheduler scheduler, Membership membership, Path dataDirectory) {
    var recorder = new RemovedNodes(membership, dataDirectory);
    membership.addNodeListener(() -> scheduler.execute(recorder::updateMarkers));
    recorder.updateMarkers();
  }

  /** Returns whether the node of {@code dataDirectory} saw the removal of {@code nodeId}. */
  public static boolean hasMarker(Path dataDirectory, String nodeId) {
    return Files.exists(getMarkerPath(dataDirectory, nodeId));
  }

  private static Path getMarkerPath(Path dataDirectory, String nodeId) {
    return dataDirectory.resolve("removed-" + URLEncoder.encode(nodeId, UTF_8));
  }

  private synchronized void updateMarkers() {
    Set<String> nodeIds = Set.copyOf(membership.getView().nodes().keySet());
    try {
      for (String nodeId : knownNodeIds) {
        if (!nodeIds.contains(nodeId)) {
          Files.write(getMarkerPath(dataDirectory, nodeId), new byte[0]);
        }
      }
      for (String nodeId : nodeIds) {
        if (!knownNodeIds.contains(nodeId) && hasMarker(dataDirectory, nodeId)) {
          Files.delete(getMarkerPath(dataDirectory, nodeId));
        }
      }
      knownNodeIds = nodeIds;
    } catch (IOException e) {
      LOG.warn("Cannot record the removed nodes in data-dir={}: {}", dataDirectory, e.toString());
    }
  }
}
