package io.foldlake.recovery;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The permanent record that the cluster {@code successorId} has taken over the tables of {@code
 * formerId}. {@code docs/formats/catalog-copy.md} specifies it.
 *
 * @param isComplete whether every table was recovered, so that the former catalog no longer counts
 */
record RecoveryMarker(String formerId, String successorId, boolean isComplete) {
  static final String NAMESPACE = "recoveries";
  private static final byte FORMAT_VERSION = 1;
  private static final Pattern NAME =
      Pattern.compile(NAMESPACE + "/0/([\\w-]+)\\.([\\w-]+)\\.(started|complete)");

  static List<RecoveryMarker> parseNames(List<String> objectNames) {
    return objectNames.stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(matcher ->
            new RecoveryMarker(
                matcher.group(1), matcher.group(2), matcher.group(3).equals("complete")))
        .toList();
  }

  static List<RecoveryMarker> listMarkers(ObjectStore store) {
    return parseNames(store.list(NAMESPACE));
  }

  static boolean isRecovered(List<RecoveryMarker> markers, String clusterId) {
    return markers.stream()
        .anyMatch(marker -> marker.isComplete && marker.formerId.equals(clusterId));
  }

  /** Throws TEMPORARILY_REFUSED if a recovery of {@code clusterId} has begun. */
  static void checkNotSuperseded(List<RecoveryMarker> markers, String clusterId) {
    for (RecoveryMarker marker : markers) {
      if (marker.formerId.equals(clusterId)) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            ("cluster recover has moved the tables of this cluster_id=%s to cluster_id=%s, so these"
                    + " coordinators never serve them again; start that cluster's coordinators, or"
                    + " if they are lost, follow \"After all coordinators are lost\" in docs/operating/backup.md")
                .formatted(clusterId, marker.successorId));
      }
    }
  }

  void writeMarker(ObjectStore store) {
    store.put(
        "%s/0/%s.%s.%s"
            .formatted(NAMESPACE, formerId, successorId, isComplete ? "complete" : "started"),
        List.of(ByteBuffer.wrap(new byte[] {FORMAT_VERSION})));
  }
}
