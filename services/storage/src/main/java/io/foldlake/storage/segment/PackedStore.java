package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.segment.SegmentWriter.Append;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small, named byte strings, <em>bodies</em>, in append-only segment files with an index on disk.
 * Names have at most 255 ASCII characters. Thread-safe. See docs/formats/segment.md.
 */
public final class PackedStore {
  private static final Logger LOG = LoggerFactory.getLogger(PackedStore.class);

  /** Elastic work writes a checkpoint before it adds to this many index changes in memory. */
  static final int FLUSH_CHANGE_COUNT = 1 << 14;

  /** The same limit for other work, which therefore rarely waits for a checkpoint. */
  static final int MAX_CHANGE_COUNT = 3 * FLUSH_CHANGE_COUNT;

  /**
   * Long-lived records of at most this size share the segment and the sync of their put's other
   * records. Copying them out later costs less than a second sync. See journal/batched-puts.md.
   */
  public static final int MAX_MIXED_BYTES = 128 << 10;

  private static final int MOVE_BATCH_BYTES = 1 << 20;
  private static final long MAX_RECLAIM_NANOS = Duration.ofSeconds(10).toNanos();

  /** What the store needs to know of its bodies, and what it reports of them. */
  public interface Owner {
    /** Returns {@code INTACT} only if {@code body} is complete and passes its checksums. */
    BodyState classifyBody(String name, ByteBuffer body);

    /** Returns whether the body is expected to outlive those that are put at the same time. */
    boolean isLongLived(String name);

    void handleDamagedBody(String name);

    /** Called when the file that was opened for {@code name} is about to be deleted. */
    void handleMovedBody(String name);

    /** Called after a rebuild of the index, which can have lost names and restored deleted ones. */
    void handleRebuild();
  }

  /** {@code deadBytes} is the space of deleted bodies that is not reclaimed yet. */
  public record Usage(long liveCount, long liveBytes, long deadBytes) {}

  /** One of the methods of {@link Disk} that open a file for reading. */
  public interface FileOpener {
    Disk.InputFile openFile(String path) throws IOException;
  }

  private interface LogUpdate {
    void updateLog(SegmentLog log) throws IOException;
  }

  private final Scheduler scheduler;
  private final Disk disk;
  private final Owner owner;
  private final int segmentBytes;
  private final NameLocks nameLocks = new NameLocks();

  /** Updates share it, and a rebuild holds it exclusively while it replaces {@code log}. */
  private final ReentrantReadWriteLock rebuildLock = new ReentrantReadWriteLock();

  private volatile SegmentLog log;
  private volatile boolean isClosed;

  /** Guards the fields below. */
  private final ReentrantLock maintenanceLock = new ReentrantLock();

  private final ReclaimPolicy reclaimPolicy = new ReclaimPolicy();
  private long maintenanceNanos;

  /** Recovers the store on {@code disk}. New segments are closed at {@code segmentBytes}. */
  public PackedStore(Scheduler scheduler, Disk disk, Owner owner, int segmentBytes)
      throws IOException {
    this.scheduler = scheduler;
    this.disk = disk;
    this.owner = owner;
    this.segmentBytes = segmentBytes;
    log = openLog(createRecovery().recoverCatalog());
    maintenanceNanos = scheduler.getNanoTime();
  }

  /** Returns what a store that is opened on {@code disk} would hold, and changes nothing. */
  public static List<Map.Entry<String, Location>> readLocations(
      Disk disk, BiFunction<String, ByteBuffer, BodyState> classifyBody) throws IOException {
    return new SegmentRecovery(disk, classifyBody, _ -> {}, true)
        .recoverCatalog()
        .getIndex()
        .listEntries("", "", Integer.MAX_VALUE);
  }

  public @Nullable Location findLocation(String name) throws IOException {
    return log.catalog.getIndex().findLocation(name);
  }

  /** Returns a file that consists of the body, or null if the store has none of that name. */
  public Disk.@Nullable InputFile openBody(String name) throws IOException {
    return openBody(name, disk::openRandomAccessFile);
  }

  /** As {@link #openBody(String)}, with a segment that {@code opener} opens. */
  public Disk.@Nullable InputFile openBody(String name, FileOpener opener) throws IOException {
    Location location = findLocation(name);
    while (location != null) {
      try {
        return new BodyFile(opener.openFile(location.getPath()), location);
      } catch (NoSuchFileException e) {
        Location staleLocation = location;
        location = findLocation(name);
        if (staleLocation.equals(location)) {
          throw new IOException("the segment " + staleLocation.getPath() + " is missing", e);
        }
      }
    }
    return null;
  }

  /** Returns the first {@code maxCount} names after {@code previousName} with {@code prefix}. */
  public List<String> listNames(String prefix, String previousName, int maxCount)
      throws IOException {
    return log.catalog.getIndex().listEntries(prefix, previousName, maxCount).stream()
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Stores bodies durably by name, replacing earlier ones. After a failure, each may exist. */
  public void putBodies(Map<String, List<ByteBuffer>> bodies) throws IOException {
    putBodies(bodies, MAX_MIXED_BYTES, (_, _) -> true);
  }

  /** Deletes bodies, durably unless the disk refuses writes. Unknown names are ignored. */
  public void deleteBodies(Collection<String> names) throws IOException {
    try {
      limitIndexChanges();
    } catch (IOException e) {
      LOG.debug("Cannot write a checkpoint; deletions continue, since they free space", e);
    }
    updateNames(
        names,
        currentLog -> {
          List<Append> deletions = new ArrayList<>();
          for (String name : new TreeSet<>(names)) {
            Location location = findLocation(name);
            if (location != null) {
              deletions.add(new Append(name, location, null));
            }
          }
          if (!deletions.isEmpty()) {
            currentLog.appendDeletions(deletions);
          }
        });
  }

  public Usage getUsage() {
    List<Segment> segments = log.catalog.listSegments();
    return new Usage(
        segments.stream().mapToLong(Segment::liveCount).sum(),
        segments.stream().mapToLong(Segment::liveBytes).sum(),
        segments.stream().mapToLong(Segment::getDeadBytes).sum());
  }

  /**
   * Rebuilds a damaged index, reclaims space and writes a checkpoint. The owner calls it
   * periodically.
   *
   * @param maxDeadBytes the dead space above which segments are copied without delay
   * @param throttle gets the size of each copy before it is written, and may block
   */
  public void runMaintenance(long maxDeadBytes, IntConsumer throttle) throws IOException {
    maintenanceLock.lock();
    try {
      checkOpen();
      if (log.catalog.getIndex().isDamaged()) {
        rebuildIndex();
      }
      long startNanos = scheduler.getNanoTime();
      List<Segment> segments =
          reclaimPolicy.selectSegments(
              log.catalog.listSegments(),
              Duration.ofNanos(startNanos - maintenanceNanos),
              maxDeadBytes);
      maintenanceNanos = startNanos;
      segments.forEach(segment -> log.closeSegment(segment.segmentId()));
      // First, since the other steps fail on a full disk.
      log.catalog.deleteEmptySegments();
      log.catalog.writeCheckpoint(0);
      for (Segment segment : segments) {
        if (segment.liveCount() > 0 && scheduler.getNanoTime() - startNanos < MAX_RECLAIM_NANOS) {
          emptySegment(segment.segmentId(), throttle);
          log.catalog.deleteEmptySegments();
        }
      }
      log.catalog.deleteEmptySegments();
    } finally {
      maintenanceLock.unlock();
    }
  }

  /** Refuses further updates, without waiting for those in progress. */
  public void close() {
    isClosed = true;
    log.closeIdleSegments();
  }

  private void putBodies(
      Map<String, List<ByteBuffer>> bodies,
      int maxMixedBytes,
      BiPredicate<String, @Nullable Location> isReplaceable)
      throws IOException {
    limitIndexChanges();
    updateNames(
        bodies.keySet(),
        currentLog -> {
          List<Append> shortLived = new ArrayList<>();
          List<Append> longLived = new ArrayList<>();
          long longLivedBytes = 0;
          for (var entry : bodies.entrySet()) {
            String name = entry.getKey();
            Location location = findLocation(name);
            if (!isReplaceable.test(name, location)) {
              continue;
            }
            var append = new Append(name, location, entry.getValue());
            if (owner.isLongLived(name)) {
              longLived.add(append);
              longLivedBytes += append.computeRecordBytes();
            } else {
              shortLived.add(append);
            }
          }
          if (!shortLived.isEmpty() && longLivedBytes <= maxMixedBytes) {
            shortLived.addAll(longLived);
          } else if (!longLived.isEmpty()) {
            currentLog.getWriter(isElastic(), true).appendRecords(longLived);
          }
          if (!shortLived.isEmpty()) {
            currentLog.getWriter(isElastic(), false).appendRecords(shortLived);
          }
        });
  }

  /** The locks make the sequences of a name's records follow the order of their effects. */
  private void updateNames(Collection<String> names, LogUpdate update) throws IOException {
    Runnable unlockNames = nameLocks.lockNames(names);
    rebuildLock.readLock().lock();
    try {
      checkOpen();
      update.updateLog(log);
    } finally {
      rebuildLock.readLock().unlock();
      unlockNames.run();
    }
  }

  private void limitIndexChanges() throws IOException {
    int maxChangeCount = isElastic() ? FLUSH_CHANGE_COUNT : MAX_CHANGE_COUNT;
    if (log.catalog.getIndex().getChangeCount() >= maxChangeCount) {
      updateNames(List.of(), currentLog -> currentLog.catalog.writeCheckpoint(maxChangeCount));
    }
  }

  /** Copies the live, intact records of a closed segment to open ones. */
  private void emptySegment(long segmentId, IntConsumer throttle) {
    try (Disk.InputFile file = disk.openFile(SegmentPaths.getSegmentPath(segmentId))) {
      Map<String, List<ByteBuffer>> bodies = new LinkedHashMap<>();
      int batchBytes = 0;
      for (SegmentRecord record : SegmentRecord.scanRecords(file, segmentId, 0)) {
        if (record.isPadding() || !record.location().equals(findLocation(record.name()))) {
          continue;
        }
        ByteBuffer body = record.readBody(file);
        if (owner.classifyBody(record.name(), body) != BodyState.INTACT) {
          owner.handleDamagedBody(record.name());
          continue;
        }
        bodies.put(record.name(), List.of(body));
        batchBytes += body.remaining();
        if (batchBytes >= MOVE_BATCH_BYTES) {
          throttle.accept(batchBytes);
          moveBodies(bodies, segmentId);
          bodies.clear();
          batchBytes = 0;
        }
      }
      throttle.accept(batchBytes);
      moveBodies(bodies, segmentId);
    } catch (NoSuchFileException _) {
      // Either it has become empty, or the scrubber will report its records.
    } catch (IOException e) {
      LOG.warn("Cannot empty {}: {}", SegmentPaths.getSegmentPath(segmentId), e.toString());
      return;
    }
    Segment segment = log.catalog.findSegment(segmentId);
    if (segment != null) {
      reclaimPolicy.recordUnmovableRecords(segment);
    }
  }

  /** Skips the bodies that were deleted or replaced since they were read. */
  private void moveBodies(Map<String, List<ByteBuffer>> bodies, long segmentId) throws IOException {
    try {
      putBodies(bodies, 0, (_, location) -> location != null && location.segmentId() == segmentId);
    } finally {
      bodies.keySet().forEach(owner::handleMovedBody);
    }
  }

  private void rebuildIndex() throws IOException {
    rebuildLock.writeLock().lock();
    try {
      log.closeIdleSegments();
      SegmentCatalog catalog = createRecovery().rebuildCatalog();
      catalog.raiseSequence(log.catalog.allocateSequence());
      log = openLog(catalog);
    } finally {
      rebuildLock.writeLock().unlock();
    }
    owner.handleRebuild();
  }

  private SegmentRecovery createRecovery() throws IOException {
    return new SegmentRecovery(disk, owner::classifyBody, owner::handleDamagedBody, false);
  }

  private SegmentLog openLog(SegmentCatalog catalog) {
    // The gap skips the numbers of torn records and lost files. It also makes segment ids
    // unpredictable, so that no stored content can pass for a record header.
    catalog.raiseSequence(catalog.allocateSequence() + (scheduler.generateRandomLong() >>> 28));
    return new SegmentLog(disk, catalog, segmentBytes);
  }

  private boolean isElastic() {
    return scheduler.getWorkClass().isElastic();
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("the packed store is closed");
    }
  }
}
