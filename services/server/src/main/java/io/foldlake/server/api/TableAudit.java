package io.foldlake.server.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest comparison of a table with the object store.
 *
 * @param usage null before the first complete comparison
 * @param ageNanos an upper bound on the time from the comparison's start to the request's arrival,
 *     or null if none is known
 */
public record TableAudit(
    MissingObjects missingObjects, @Nullable Usage usage, @Nullable Long ageNanos) {
  public static final TableAudit NONE = new TableAudit(MissingObjects.NONE, null, null);

  public static TableAudit ofUnreadableManifest(String errorDetail) {
    return new TableAudit(new MissingObjects(1, List.of(errorDetail)), null, null);
  }

  /**
   * The bytes of one copy of a table's objects. Each object is in one part.
   *
   * @param liveBytes of the latest snapshot
   * @param snapshotBytes that only earlier snapshots and tags need
   * @param changelogBytes of the changelog that no consumer holds beyond its retention
   * @param heldChangelogBytes of the changelog that would have expired without consumers
   * @param holdingConsumer the consumer that lags most, if consumers hold any changelog
   */
  public record Usage(
      long liveBytes,
      long snapshotBytes,
      long changelogBytes,
      long heldChangelogBytes,
      @Nullable String holdingConsumer) {}
}
