package io.foldlake.coordinator.state;

import static io.foldlake.coordinator.state.Limits.checkCapacity;

import io.foldlake.cluster.TableAssignment;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.coordinator.TableState.ConsumerPosition;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The mutable state of one table and the rules that change it. A command that throws changes
 * nothing.
 *
 * <p>Invariant: {@code changelogFloor <= snapshotFloor <= headSnapshotId}, and none of them
 * decreases.
 */
final class TableRecord {
  /** Lets one maintenance pass follow many updates of a consumer that catches up. */
  private static final long RELEASE_DELAY_MILLIS = 10_000;

  record Pin(long snapshotId, long renewedAtMillis, long leaseMillis) {
    /** A backward clock jump also ends the lease, so that it cannot block expiry indefinitely. */
    boolean hasExpired(long timeMillis) {
      return Math.abs(timeMillis - renewedAtMillis) > leaseMillis;
    }
  }

  private record Hold(long snapshotId, boolean keepsSnapshot) {}

  /** The stored form. */
  record Image(
      TableState state,
      SortedMap<String, Pin> pins,
      long modifiedVersion,
      long assignedVersion,
      long maintenanceMillis) {}

  private final TableState initialState;
  private final SortedMap<String, Pin> pins;
  private String tableName;
  private long renameCount;
  private long maxDroppedSnapshotId;
  private @Nullable String committerNodeId;
  private long term;
  private long headSnapshotId;
  private @Nullable String headManifest;
  private long snapshotFloor;
  private long changelogFloor;
  private long collectionEpoch;
  private long orphanFloor;
  private SortedMap<String, ConsumerPosition> consumers;
  private SortedMap<String, Long> tags;
  private long modifiedVersion;
  private long assignedVersion;
  private long maintenanceMillis;

  TableRecord(Image image) {
    initialState = image.state();
    pins = new TreeMap<>(image.pins());
    tableName = image.state().tableName();
    renameCount = initialState.renameCount();
    maxDroppedSnapshotId = image.state().maxDroppedSnapshotId();
    committerNodeId = initialState.committerNodeId();
    term = initialState.term();
    headSnapshotId = initialState.headSnapshotId();
    headManifest = initialState.headManifest();
    snapshotFloor = initialState.snapshotFloor();
    changelogFloor = initialState.changelogFloor();
    collectionEpoch = initialState.collectionEpoch();
    orphanFloor = initialState.orphanFloor();
    consumers = Collections.unmodifiableSortedMap(initialState.consumers());
    tags = Collections.unmodifiableSortedMap(initialState.tags());
    modifiedVersion = image.modifiedVersion();
    assignedVersion = image.assignedVersion();
    maintenanceMillis = image.maintenanceMillis();
  }

  static TableRecord createTable(
      Command.CreateTable command, long maxDroppedSnapshotId, long timeMillis, long version) {
    TableState state =
        new TableState(
            command.tableId(),
            command.tableName(),
            command.definition(),
            timeMillis,
            null,
            0,
            0,
            null,
            0,
            0,
            0,
            0,
            new TreeMap<>(),
            new TreeMap<>(),
            maxDroppedSnapshotId,
            0);
    return new TableRecord(
        new Image(state, new TreeMap<>(), version, version, TableAssignment.NEVER_MILLIS));
  }

  /** Consumer versions of another cluster could repeat in this one, so they are replaced. */
  static TableRecord importTable(TableState state, long version) {
    var table = new TableRecord(new Image(state, new TreeMap<>(), version, version, 0));
    SortedMap<String, ConsumerPosition> positions = new TreeMap<>(state.consumers());
    positions.replaceAll((_, position) ->
        new ConsumerPosition(
            position.snapshotId(), position.updatedAtMillis(), version, position.keepsSnapshot()));
    table.consumers = Collections.unmodifiableSortedMap(positions);
    return table;
  }

  /** Keeps the pins and the modified version of {@code previous}. */
  static TableRecord restoreTable(TableState state, @Nullable TableRecord previous, long version) {
    return new TableRecord(
        previous == null
            ? new Image(state, new TreeMap<>(), 0, version, 0)
            : new Image(state, previous.pins, previous.modifiedVersion, version, 0));
  }

  /** Makes every cached copy of the table outdated. */
  void markChanged(long version) {
    modifiedVersion = version;
    assignedVersion = version;
  }

  /** {@code maxSnapshotId} bounds the ids that other tables have issued under {@code newName}. */
  void renameTable(String newName, long maxSnapshotId, long version) {
    tableName = newName;
    renameCount++;
    maxDroppedSnapshotId = Math.max(maxDroppedSnapshotId, maxSnapshotId);
    markChanged(version);
  }

  TableState getState() {
    return new TableState(
        initialState.tableId(),
        tableName,
        initialState.definition(),
        initialState.createdAtMillis(),
        committerNodeId,
        term,
        headSnapshotId,
        headManifest,
        snapshotFloor,
        changelogFloor,
        collectionEpoch,
        orphanFloor,
        consumers,
        tags,
        maxDroppedSnapshotId,
        renameCount);
  }

  TableAssignment getAssignment() {
    return new TableAssignment(
        initialState.tableId(),
        tableName,
        committerNodeId,
        term,
        committerNodeId == null ? maintenanceMillis : 0);
  }

  int getDefinitionBytes() {
    return initialState.definition().length;
  }

  /** Returns the state version of the last change. */
  long getModifiedVersion() {
    return modifiedVersion;
  }

  /** Returns the state version of the last change of {@link #getAssignment}. */
  long getAssignedVersion() {
    return assignedVersion;
  }

  Image createImage() {
    return new Image(
        getState(), new TreeMap<>(pins), modifiedVersion, assignedVersion, maintenanceMillis);
  }

  Outcome applyCommand(Command.TableCommand command, long timeMillis, long version) {
    int tagCount = tags.size();
    Hold hold = findHold(command);
    Outcome outcome =
        switch (command) {
          case Command.SuspendTable suspend -> createOutcome(suspendTable(suspend, version));
          case Command.RaiseTerm raise -> createOutcome(raiseTerm(raise, version));
          case Command.UpdateHead update -> createOutcome(updateHead(update));
          case Command.RaiseFloors raise -> createOutcome(raiseFloors(raise, timeMillis));
          case Command.AdvanceCollectionEpoch advance -> createOutcome(advanceEpoch(advance));
          case Command.SetConsumer set -> createOutcome(setConsumer(set, timeMillis, version));
          case Command.DeleteConsumer delete ->
              createOutcome(replaceConsumer(delete.consumerName(), delete.expectedVersion(), null));
          case Command.SetPin set -> setPin(set, timeMillis);
          case Command.DeletePin delete -> {
            pins.remove(delete.pinId());
            yield Outcome.APPLIED;
          }
          case Command.CreateTag create -> createTag(create);
          case Command.DeleteTag delete -> {
            if (delete.snapshotId() == null
                || delete.snapshotId().equals(tags.get(delete.tagName()))) {
              tags = replaceEntry(tags, delete.tagName(), null);
            }
            yield Outcome.APPLIED;
          }
        };
    if (outcome.isApplied()) {
      modifiedVersion = version;
    }
    if (tags.size() < tagCount || (hold != null && !hold.equals(findHold(command)))) {
      scheduleMaintenance(timeMillis + RELEASE_DELAY_MILLIS, version);
    }
    return outcome;
  }

  /** Returns what the consumer that {@code command} names keeps from being deleted now, if any. */
  private @Nullable Hold findHold(Command.TableCommand command) {
    ConsumerPosition position =
        switch (command) {
          case Command.SetConsumer set -> consumers.get(set.consumerName());
          case Command.DeleteConsumer delete -> consumers.get(delete.consumerName());
          default -> null;
        };
    return position != null && (position.keepsSnapshot() || position.snapshotId() == changelogFloor)
        ? new Hold(position.snapshotId(), position.keepsSnapshot())
        : null;
  }

  /** It also counts during a term, whose last maintenance pass can have begun already. */
  private void scheduleMaintenance(long dueMillis, long version) {
    if (dueMillis < maintenanceMillis) {
      maintenanceMillis = dueMillis;
      assignedVersion = committerNodeId == null ? version : assignedVersion;
    }
  }

  private boolean suspendTable(Command.SuspendTable command, long version) {
    if (command.term() != term) {
      return false;
    }
    committerNodeId = null;
    maintenanceMillis = Math.min(maintenanceMillis, command.maintenanceMillis());
    assignedVersion = version;
    return true;
  }

  private Outcome createOutcome(boolean isApplied) {
    return new Outcome(isApplied, getState(), null, "");
  }

  private boolean raiseTerm(Command.RaiseTerm command, long version) {
    if (command.expectedTerm() != term) {
      return false;
    }
    term++;
    committerNodeId = command.committerNodeId();
    maintenanceMillis = TableAssignment.NEVER_MILLIS;
    assignedVersion = version;
    return true;
  }

  private boolean updateHead(Command.UpdateHead command) {
    if (command.term() != term
        || command.snapshotId() != headSnapshotId + 1
        || command.minimumEpoch() < orphanFloor) {
      return false;
    }
    headSnapshotId = command.snapshotId();
    headManifest = command.manifestName();
    return true;
  }

  private boolean raiseFloors(Command.RaiseFloors command, long timeMillis) {
    if (command.term() != term) {
      return false;
    }
    pins.values().removeIf(pin -> pin.hasExpired(timeMillis));
    long snapshotLimit = Math.min(command.snapshotFloor(), headSnapshotId);
    for (Pin pin : pins.values()) {
      snapshotLimit = Math.min(snapshotLimit, pin.snapshotId());
    }
    snapshotFloor = Math.max(snapshotFloor, snapshotLimit);
    long changelogLimit = Math.min(command.changelogFloor(), snapshotFloor);
    for (ConsumerPosition consumer : consumers.values()) {
      if (consumer.snapshotId() >= Math.max(changelogFloor, command.minimumConsumerSnapshotId())) {
        changelogLimit = Math.min(changelogLimit, consumer.snapshotId());
      }
    }
    changelogFloor = Math.max(changelogFloor, changelogLimit);
    return true;
  }

  private boolean advanceEpoch(Command.AdvanceCollectionEpoch command) {
    if (command.term() != term) {
      return false;
    }
    orphanFloor = Math.max(orphanFloor, Math.min(command.orphanFloor(), collectionEpoch));
    collectionEpoch++;
    return true;
  }

  private boolean setConsumer(Command.SetConsumer command, long timeMillis, long version) {
    checkSnapshot(command.snapshotId(), "changelogFloor", changelogFloor);
    if (command.keepsSnapshot() && !getState().isSnapshotKept(command.snapshotId())) {
      checkSnapshot(command.snapshotId(), "snapshotFloor", snapshotFloor);
    }
    checkCapacity("consumerCount", consumers, command.consumerName(), Limits.MAX_CONSUMER_COUNT);
    return replaceConsumer(
        command.consumerName(),
        command.expectedVersion(),
        new ConsumerPosition(command.snapshotId(), timeMillis, version, command.keepsSnapshot()));
  }

  private boolean replaceConsumer(
      String name, @Nullable Long expectedVersion, @Nullable ConsumerPosition position) {
    if (expectedVersion != null && expectedVersion != getState().getConsumerVersion(name)) {
      return false;
    }
    consumers = replaceEntry(consumers, name, position);
    return true;
  }

  private Outcome setPin(Command.SetPin command, long timeMillis) {
    checkSnapshot(command.snapshotId(), "snapshotFloor", snapshotFloor);
    if (command.leaseMillis() <= 0) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "leaseMillis=%d must be positive".formatted(command.leaseMillis()));
    }
    if (pins.size() >= Limits.MAX_PIN_COUNT) {
      pins.values().removeIf(pin -> pin.hasExpired(timeMillis));
    }
    checkCapacity("pinCount", pins, command.pinId(), Limits.MAX_PIN_COUNT);
    pins.put(command.pinId(), new Pin(command.snapshotId(), timeMillis, command.leaseMillis()));
    return Outcome.APPLIED;
  }

  private Outcome createTag(Command.CreateTag command) {
    Long taggedSnapshotId = tags.get(command.tagName());
    if (taggedSnapshotId == null) {
      checkSnapshot(command.snapshotId(), "snapshotFloor", snapshotFloor);
      checkCapacity("tagCount", tags, command.tagName(), Limits.MAX_TAG_COUNT);
      tags = replaceEntry(tags, command.tagName(), command.snapshotId());
    } else if (taggedSnapshotId != command.snapshotId()) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "Tag %s of table %s already names snapshotId=%d, not %d"
              .formatted(command.tagName(), tableName, taggedSnapshotId, command.snapshotId()));
    }
    return Outcome.APPLIED;
  }

  private void checkSnapshot(long snapshotId, String floorName, long floor) {
    if (snapshotId < 0) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT, "snapshotId=%d must not be negative".formatted(snapshotId));
    }
    if (snapshotId < floor) {
      throw new FoldlakeException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "snapshotId=%d of table %s is below %s=%d"
              .formatted(snapshotId, tableName, floorName, floor));
    }
    if (snapshotId > headSnapshotId) {
      throw new FoldlakeException(
          ErrorCode.SNAPSHOT_NOT_FOUND,
          "snapshotId=%d of table %s is after headSnapshotId=%d"
              .formatted(snapshotId, tableName, headSnapshotId));
    }
  }

  /**
   * Returns an unmodifiable copy in which {@code key} has {@code value}, or is absent if that is
   * null.
   */
  private static <V> SortedMap<String, V> replaceEntry(
      SortedMap<String, V> entries, String key, @Nullable V value) {
    SortedMap<String, V> copy = new TreeMap<>(entries);
    copy.compute(key, (_, _) -> value);
    return Collections.unmodifiableSortedMap(copy);
  }
}
