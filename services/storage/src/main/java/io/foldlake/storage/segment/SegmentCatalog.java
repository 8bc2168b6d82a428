package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index and the state of each segment, which change together and are saved together.
 * Thread-safe.
 *
 * <p>Invariant: the latest checkpoint, followed by the records that it does not reflect in the
 * order of their sequences, gives the location of every name whose put has returned.
 */
final class SegmentCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCatalog.class);

  private final Disk disk;
  private final LocationIndex index;
  private final ReentrantLock checkpointLock = new ReentrantLock();

  // Guarded by this.
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();
  private long nextSequence;
  private long changeCount;
  private long savedChangeCount;

  /** The segments with deletion records that a recovery would replay. */
  private final Set<Long> requiredSegmentIds = new HashSet<>();

  /** {@code location} is {@link Location#TOMBSTONE} for a deletion. */
  record Change(String name, @Nullable Location previousLocation, Location location) {}

  private record State(
      long changeCount,
      long nextSequence,
      List<Segment> segments,
      List<Map.Entry<String, Location>> indexChanges) {}

  SegmentCatalog(Disk disk, Checkpoint checkpoint, Collection<Long> storedRunIds) {
    this.disk = disk;
    index = new LocationIndex(disk, checkpoint.runs(), storedRunIds);
    nextSequence = checkpoint.nextSequence();
    checkpoint.segments().forEach(segment -> segments.put(segment.segmentId(), segment));
    storedRunIds.forEach(runId -> raiseSequence(runId + 1));
  }

  LocationIndex getIndex() {
    return index;
  }

  /** Returns a new number. Records, segments and runs share the counter. */
  synchronized long allocateSequence() {
    return nextSequence++;
  }

  synchronized void raiseSequence(long minSequence) {
    nextSequence = Math.max(nextSequence, minSequence);
  }

  /** Registers an open segment, which must precede the creation of its file. */
  synchronized long allocateSegment() {
    long segmentId = allocateSequence();
    addSegment(segmentId);
    return segmentId;
  }

  synchronized void addSegment(long segmentId) {
    segments.put(segmentId, new Segment(segmentId, 0, 0, 0, 0, true));
    raiseSequence(segmentId + 1);
    changeCount++;
  }

  synchronized void closeSegment(long segmentId) {
    segments.computeIfPresent(segmentId, (_, segment) -> segment.withOpenState(false));
    changeCount++;
  }

  synchronized List<Segment> listSegments() {
    return List.copyOf(segments.values());
  }

  synchronized @Nullable Segment findSegment(long segmentId) {
    return segments.get(segmentId);
  }

  /** Adds a durable padding record, before the other records of its batch are applied. */
  synchronized void addPadding(long segmentId, int paddingBytes) {
    segments.computeIfPresent(segmentId, (_, segment) -> segment.countPadding(paddingBytes));
  }

  /** Applies the durable records of a segment that end at {@code lengthBytes}. */
  synchronized void applyRecords(long segmentId, int lengthBytes, List<Change> changes) {
    segments.computeIfPresent(segmentId, (_, segment) -> segment.withLength(lengthBytes));
    for (Change change : changes) {
      if (change.location.equals(Location.TOMBSTONE)) {
        requiredSegmentIds.add(segmentId);
      }
    }
    applyChanges(changes);
  }

  /** Applies changes that, without records, become durable with the next checkpoint. */
  synchronized void applyChanges(List<Change> changes) {
    for (Change change : changes) {
      if (change.previousLocation != null) {
        countRecord(change.name, change.previousLocation, -1);
      }
      countRecord(change.name, change.location, 1);
      index.setLocation(change.name, change.location);
    }
    changeCount++;
  }

  private void countRecord(String name, Location location, int sign) {
    segments.computeIfPresent(
        location.segmentId(), (_, segment) -> segment.countRecord(name, location, sign));
  }

  /** Deletes the closed segments without live records. It needs no free space. */
  void deleteEmptySegments() throws IOException {
    List<Long> segmentIds;
    synchronized (this) {
      segmentIds =
          segments.values().stream()
              .filter(segment -> !segment.isOpen() && segment.liveCount() == 0)
              .map(Segment::segmentId)
              .filter(segmentId -> !requiredSegmentIds.contains(segmentId))
              .toList();
    }
    if (segmentIds.isEmpty()) {
      return;
    }
    for (long segmentId : segmentIds) {
      disk.delete(SegmentPaths.getSegmentPath(segmentId));
    }
    // A file that a power loss restores must still be in the checkpoint.
    disk.syncDirectory(SegmentPaths.DIRECTORY);
    removeSegments(segmentIds);
  }

  /** Removes segments from the catalog, and leaves their files. */
  synchronized void removeSegments(Collection<Long> segmentIds) {
    segmentIds.forEach(segments::remove);
    changeCount += segmentIds.size();
  }

  /** Writes a checkpoint if anything changed, and the index has {@code minChangeCount} changes. */
  void writeCheckpoint(int minChangeCount) throws IOException {
    if (index.getChangeCount() < minChangeCount) {
      return;
    }
    checkpointLock.lock();
    try {
      State state = copyChangedState(minChangeCount);
      if (state == null) {
        return;
      }
      flushIndex(state);
      new Checkpoint(state.nextSequence, index.listRuns(), state.segments).writeFile(disk);
      synchronized (this) {
        savedChangeCount = state.changeCount;
        state.segments.stream()
            .filter(segment -> !segment.isOpen())
            .forEach(segment -> requiredSegmentIds.remove(segment.segmentId()));
      }
      index.deleteObsoleteRuns();
    } finally {
      checkpointLock.unlock();
    }
  }

  /**
   * Bounds the memory of a recovery. It can delete runs of the checkpoint, which is then rebuilt.
   */
  void spillIndex(int minChangeCount) throws IOException {
    State state = copyChangedState(minChangeCount);
    if (state != null) {
      // First, since the damaged runs take about the space that the new ones need.
      index.deleteObsoleteRuns();
      try {
        flushIndex(state);
      } catch (IOException e) {
        LOG.warn("The rebuilt index stays in memory until it can be written: {}", e.toString());
      }
    }
  }

  private void flushIndex(State state) throws IOException {
    index.flushChanges(
        state.indexChanges,
        allocateSequence(),
        state.segments.stream().mapToLong(Segment::liveCount).sum());
  }

  private synchronized @Nullable State copyChangedState(int minChangeCount) {
    return changeCount == savedChangeCount || index.getChangeCount() < minChangeCount
        ? null
        : new State(changeCount, nextSequence, listSegments(), index.copyChanges());
  }
}
