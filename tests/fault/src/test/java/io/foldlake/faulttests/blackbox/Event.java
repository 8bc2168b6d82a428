package io.foldlake.faulttests.blackbox;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a client sent and received. Times are Unix microseconds from one monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Event {
  /** An event by which a client knew at {@code endMicros} that a snapshot was published. */
  sealed interface Observation extends Event {
    long endMicros();

    long snapshotId();
  }

  /** A read of one snapshot. A null {@code requestedSnapshotId} selects the latest. */
  sealed interface Read extends Observation {
    long startMicros();

    default @Nullable Long requestedSnapshotId() {
      return null;
    }

    /** If set, any published snapshot from this one on is right. */
    default @Nullable Long minSnapshotId() {
      return null;
    }
  }

  /** The first event of a history. */
  record Started(long timeMicros, Traffic traffic, int maxSortedRuns) implements Event {}

  record Acknowledged(
      long commitId, long startMicros, long endMicros, long snapshotId, int commitIndex)
      implements Observation {}

  /** An attempt to commit that must never take effect. */
  record Refused(long commitId, long timeMicros, String reason) implements Event {}

  /** An attempt to commit that may take effect, at any later time. */
  record Unanswered(long commitId, long startMicros) implements Event {}

  /** A scan of the rows with {@code amount < amountBound}. */
  record Scanned(
      long startMicros,
      long endMicros,
      @Nullable Long requestedSnapshotId,
      long snapshotId,
      int amountBound,
      Digest digest)
      implements Read {}

  record LookedUp(
      long startMicros,
      long endMicros,
      @Nullable Long requestedSnapshotId,
      @Nullable Long minSnapshotId,
      long snapshotId,
      long lookupSeed,
      Digest digest)
      implements Read {}

  /** One of the {@code splitCount} readers that divide the buckets under the same name. */
  record ReaderId(String name, int splitIndex, int splitCount) {}

  /** A stream was opened, after the table had reported {@code earliestAfterSnapshotId}. */
  record StreamOpened(ReaderId reader, long afterSnapshotId, long earliestAfterSnapshotId)
      implements Event {}

  /** A stream delivered a whole snapshot. {@code commitIds} is keyed by commit index. */
  record Delivered(
      ReaderId reader, long endMicros, long snapshotId, Digest digest, Map<Integer, Long> commitIds)
      implements Observation {}

  /** A subtask of the {@link RescalingJob} received a whole snapshot of {@code buckets}. */
  record BucketsDelivered(List<Integer> buckets, long endMicros, long snapshotId, Digest digest)
      implements Observation {}

  /** A read at {@code position} got SNAPSHOT_EXPIRED, and the table then reported that floor. */
  record Expired(ExpiredRead read, long position, long earliestPosition) implements Event {}

  enum ExpiredRead {
    TIME_TRAVEL,
    FIRST_READ,
    MID_STREAM,
    REGISTERED_CONSUMER
  }

  record Described(long startMicros, long endMicros, long snapshotId, int maxSortedRunCount)
      implements Read {}

  /** The last published commit of a writer that sends source positions. */
  record WriterDescribed(
      long startMicros,
      long endMicros,
      long snapshotId,
      long commitId,
      @Nullable String sourcePosition)
      implements Observation {}

  /** An alteration made {@code lastColumn} the name of the last column. */
  record Altered(long endMicros, long snapshotId, String lastColumn) implements Observation {}

  /** The name of the last column in a scan of all columns. */
  record SchemaScanned(long snapshotId, String lastColumn) implements Event {}

  /** The value of the row of {@code version} in an added column that its commit lacks. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record InheritedValue(long version, int columnNumber, @Nullable Double value) {}

  /** An attempt of a commit omitted the last added column of its writer's schema, or 0 for none. */
  record ColumnOmitted(long commitId, int columnNumber) implements Event {}

  record InheritedValuesRead(List<InheritedValue> values) implements Event {}

  /** A commit in {@code snapshotId} wrote the keys that differ between the target and the base. */
  record Restored(long endMicros, long snapshotId, long targetSnapshotId, long baseSnapshotId)
      implements Observation {}

  /** A call began {@code ageMicros} after the revocation of its token was acknowledged. */
  record RevokedTokenUsed(long ageMicros, boolean isAccepted) implements Event {}

  /** An error that faults explain, with its code. */
  record Unavailable(String client, long timeMicros, String code) implements Event {}

  /** An error that no fault explains, or a failed check of the final state. */
  record Failed(String client, String description) implements Event {}
}
