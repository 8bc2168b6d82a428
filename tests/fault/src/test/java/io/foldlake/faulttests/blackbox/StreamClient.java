package io.foldlake.faulttests.blackbox;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads the changelog, or the buckets of one split, and records each whole snapshot. */
final class StreamClient {
  enum Behavior {
    /** A registered consumer that follows the latest snapshot. */
    FOLLOWING,
    /** Likewise, but it stops at random batches and resumes from its stored position. */
    CRASHING,
    /** A registered consumer that reads a snapshot only when it is as old as the consumer lag. */
    LAGGING,
    /** No consumer. It starts around the retention boundary, and stalls until expiry passes it. */
    UNREGISTERED
  }

  private static final long SAVE_INTERVAL_MICROS = 1_000_000;

  private final ClientContext context;
  private final Event.ReaderId readerId;
  private final Behavior behavior;
  private final boolean isProjected;
  private final String consumer;
  private final SplittableRandom random;
  private long position;
  private long savedPosition;

  StreamClient(
      ClientContext context, Event.ReaderId readerId, Behavior behavior, boolean isProjected) {
    this.context = context;
    this.readerId = readerId;
    this.behavior = behavior;
    this.isProjected = isProjected;
    this.consumer = readerId.name() + "-" + readerId.splitIndex();
    this.random = context.createRandom(consumer);
    if (behavior != Behavior.UNREGISTERED) {
      context.table.setConsumer(consumer, 0);
    }
  }

  String getName() {
    return consumer;
  }

  void runReader() {
    while (!isFinished()) {
      context.tryOperation(consumer, this::runSession);
    }
  }

  private boolean isFinished() {
    return behavior == Behavior.UNREGISTERED
        ? context.isStopping()
        : position >= context.getFinalSnapshotId();
  }

  private void runSession() {
    long floor = context.table.describeTable().earliestAfterSnapshotId();
    if (behavior == Behavior.UNREGISTERED) {
      position =
          Math.clamp(
              floor + random.nextInt(-1, 2),
              0,
              Math.max(floor, context.getAcknowledgedSnapshotId()));
    } else {
      long storedPosition = context.table.findConsumer(consumer).orElseThrow().snapshotId();
      if (storedPosition < savedPosition) {
        throw new IllegalStateException(
            "stored_position=" + storedPosition + " is before saved_position=" + savedPosition);
      }
      position = storedPosition;
    }
    Event.ExpiredRead read = Event.ExpiredRead.FIRST_READ;
    try (ChangelogReader reader = context.table.openChangelogReader(createRequest())) {
      context.history.recordEvent(new Event.StreamOpened(readerId, position, floor));
      read = Event.ExpiredRead.MID_STREAM;
      readChanges(reader);
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
        throw e;
      }
      context.history.recordEvent(
          new Event.Expired(
              behavior == Behavior.UNREGISTERED ? read : Event.ExpiredRead.REGISTERED_CONSUMER,
              position,
              context.table.describeTable().earliestAfterSnapshotId()));
      ClientContext.sleepMillis(100);
    }
  }

  private ChangelogRequest createRequest() {
    List<Integer> buckets =
        IntStream.range(0, context.table.getBucketCount())
            .filter(bucket -> bucket % readerId.splitCount() == readerId.splitIndex())
            .boxed()
            .toList();
    return ChangelogRequest.startAfter(position)
        .withColumns(isProjected ? ArrowRows.PROJECTION : null)
        .withBuckets(readerId.splitCount() == 1 ? null : buckets);
  }

  private void readChanges(ChangelogReader reader) {
    if (behavior == Behavior.UNREGISTERED) {
      awaitExpiry();
    }
    ChangeDigester digester = new ChangeDigester();
    long saveMicros = context.history.getTimeMicros();
    while (!isFinished()) {
      if (behavior == Behavior.LAGGING
          && !context.isStopping()
          && context.getAgeMillis(position + 1) < context.options.consumerLagSeconds * 1000L) {
        ClientContext.sleepMillis(50);
        continue;
      }
      ChangelogBatch batch = reader.readBatch(Duration.ofMillis(200));
      if (batch == null) {
        continue;
      }
      digestBatch(batch, isProjected, digester, context.inheritedValues::recordValue);
      if (behavior == Behavior.CRASHING && !context.isStopping() && random.nextInt(100) == 0) {
        return;
      }
      if (batch.isEndOfSnapshot()) {
        long nowMicros = context.history.getTimeMicros();
        position = batch.snapshotId();
        context.history.recordEvent(
            new Event.Delivered(
                readerId, nowMicros, position, digester.getDigest(), digester.getCommitIds()));
        digester = new ChangeDigester();
        if (behavior == Behavior.UNREGISTERED) {
          if (position >= context.getAcknowledgedSnapshotId()) {
            return;
          }
        } else if (nowMicros - saveMicros > SAVE_INTERVAL_MICROS) {
          reader.savePosition(consumer);
          savedPosition = position;
          saveMicros = nowMicros;
        }
      }
    }
  }

  /** Stalls until expiry has passed the position by more than the stream is likely to buffer. */
  private void awaitExpiry() {
    long targetFloor = position + random.nextInt(400);
    while (!isFinished()
        && context.table.describeTable().earliestAfterSnapshotId() <= targetFloor) {
      ClientContext.sleepMillis(500);
    }
  }

  static void digestBatch(
      ChangelogBatch batch,
      boolean isProjected,
      ChangeDigester digester,
      Consumer<Event.InheritedValue> inheritedValues) {
    ArrowRows rows = new ArrowRows(batch.rows(), isProjected, inheritedValues);
    for (int row = 0; row < batch.rows().getRowCount(); row++) {
      digester.addChange(
          requireNonNull(rows.getText("_kind", row)),
          rows.getLong("id", row),
          rows.getVersion(row),
          rows.getLong("_snapshot_id", row),
          rows.getInt("_commit_index", row));
    }
  }
}
