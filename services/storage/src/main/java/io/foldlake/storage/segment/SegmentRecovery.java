package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import io.foldlake.storage.segment.SegmentCatalog.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the catalog from the checkpoint and the later records, or rebuilds it from all records.
 * Afterwards all segments are closed. A failed read is thrown, and never taken for a missing
 * record.
 */
final class SegmentRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRecovery.class);
  private static final int PAGE_ENTRY_COUNT = 4096;

  private final Disk disk;
  private final BiFunction<String, ByteBuffer, BodyState> classifyBody;
  private final Consumer<String> damageListener;
  private final boolean isReadOnly;
  private final NavigableSet<Long> storedSegmentIds;
  private final NavigableSet<Long> storedRunIds;

  /** The records of last batches whose bodies are damaged. */
  private final Set<SegmentRecord> damagedRecords = new LinkedHashSet<>();

  /** {@code damageListener} gets the names whose live records are found truncated or damaged. */
  SegmentRecovery(
      Disk disk,
      BiFunction<String, ByteBuffer, BodyState> classifyBody,
      Consumer<String> damageListener,
      boolean isReadOnly)
      throws IOException {
    this.disk = disk;
    this.classifyBody = classifyBody;
    this.damageListener = damageListener;
    this.isReadOnly = isReadOnly;
    List<String> entries = disk.list(SegmentPaths.DIRECTORY);
    storedSegmentIds = SegmentPaths.parseIds(entries, SegmentPaths.SEGMENT_EXTENSION);
    storedRunIds = SegmentPaths.parseIds(entries, SegmentPaths.RUN_EXTENSION);
    if (!entries.isEmpty() && !isReadOnly) {
      // The previous process can have ended before it synced what this one is about to rely on.
      disk.syncDirectory(SegmentPaths.DIRECTORY);
    }
  }

  SegmentCatalog recoverCatalog() throws IOException {
    Checkpoint checkpoint = Checkpoint.readCheckpoint(disk);
    if (checkpoint != null && matchesFiles(checkpoint)) {
      var catalog = new SegmentCatalog(disk, checkpoint, storedRunIds);
      try {
        replayRecords(catalog, false);
        checkSegmentFiles(catalog);
        return catalog;
      } catch (IOException e) {
        if (!catalog.getIndex().isDamaged()) {
          throw e;
        }
      }
    }
    return rebuildCatalog();
  }

  /** Deleted objects whose records remain, and whose deletion records do not, exist again. */
  SegmentCatalog rebuildCatalog() throws IOException {
    if (!isReadOnly && disk.delete(SegmentPaths.CHECKPOINT_PATH)) {
      LOG.warn("Rebuilding the damaged index from segmentCount={}", storedSegmentIds.size());
      disk.syncDirectory(SegmentPaths.DIRECTORY);
    }
    var catalog = new SegmentCatalog(disk, Checkpoint.EMPTY, storedRunIds);
    replayRecords(catalog, !isReadOnly);
    return catalog;
  }

  /** Returns false if a run is lost, or a directory has returned with unknown segments. */
  private boolean matchesFiles(Checkpoint checkpoint) {
    var unknownIds = new TreeSet<>(storedSegmentIds.headSet(checkpoint.nextSequence()));
    checkpoint.segments().forEach(segment -> unknownIds.remove(segment.segmentId()));
    return unknownIds.isEmpty()
        && checkpoint.runs().stream().allMatch(run -> storedRunIds.contains(run.runId()));
  }

  /** A segment's id is below the sequences of its records, so few segments are loaded at a time. */
  private void replayRecords(SegmentCatalog catalog, boolean spillsIndex) throws IOException {
    var records = new PriorityQueue<>(Comparator.comparingLong(SegmentRecord::sequence));
    for (long segmentId : storedSegmentIds) {
      while (!records.isEmpty() && records.element().sequence() < segmentId) {
        applyRecord(catalog, records.remove());
      }
      if (spillsIndex) {
        catalog.spillIndex(PackedStore.FLUSH_CHANGE_COUNT);
      }
      Segment segment = catalog.findSegment(segmentId);
      if (segment == null) {
        catalog.addSegment(segmentId);
      }
      if (segment == null || segment.isOpen()) {
        for (SegmentRecord record :
            readCompleteRecords(segmentId, segment == null ? 0 : segment.lengthBytes())) {
          catalog.raiseSequence(record.sequence() + 1);
          records.add(record);
        }
      }
    }
    while (!records.isEmpty()) {
      applyRecord(catalog, records.remove());
    }
    for (SegmentRecord record : damagedRecords) {
      if (record.location().equals(catalog.getIndex().findLocation(record.name()))) {
        damageListener.accept(record.name());
      }
    }
    catalog.listSegments().stream()
        .filter(Segment::isOpen)
        .forEach(segment -> catalog.closeSegment(segment.segmentId()));
  }

  private void applyRecord(SegmentCatalog catalog, SegmentRecord record) throws IOException {
    Location location = record.location();
    if (record.isPadding()) {
      catalog.addPadding(
          location.segmentId(),
          SegmentRecord.computeHeaderBytes(record.name()) + location.sizeBytes());
      return;
    }
    Location previousLocation = catalog.getIndex().findLocation(record.name());
    if (damagedRecords.contains(record)
        && previousLocation != null
        && storedSegmentIds.contains(previousLocation.segmentId())) {
      // The earlier copy can be intact, and also shows that the object exists.
      return;
    }
    var change =
        new Change(
            record.name(), previousLocation, record.isDeletion() ? Location.TOMBSTONE : location);
    catalog.applyRecords(location.segmentId(), location.getEndOffset(), List.of(change));
  }

  /**
   * Drops the torn records. Only the last batch can have any, so an invalid body in an earlier one
   * is a damaged copy, which the scrubber reports. A damaged record stays, since an acknowledged
   * object must not appear absent.
   */
  private List<SegmentRecord> readCompleteRecords(long segmentId, int offset) throws IOException {
    String path = SegmentPaths.getSegmentPath(segmentId);
    if (!isReadOnly) {
      // After a crash of the process, the last batch can be in the page cache only.
      disk.syncFile(path);
    }
    try (Disk.InputFile file = disk.openFile(path)) {
      List<SegmentRecord> records = SegmentRecord.scanRecords(file, segmentId, offset);
      for (int index = records.size() - 1; index >= 0; index--) {
        SegmentRecord record = records.get(index);
        BodyState state = record.isDeletion() ? BodyState.INTACT : readBodyState(record, file);
        if (state == BodyState.TORN) {
          records.remove(index);
          if (!isReadOnly) {
            TornRecords.addName(disk, record.name());
          }
        } else if (state == BodyState.DAMAGED) {
          damagedRecords.add(record);
        }
        if (record.startsBatch()) {
          break;
        }
      }
      if (!records.isEmpty() && records.getLast().isPadding()) {
        // It can extend beyond the end of the file.
        records.removeLast();
      }
      return records;
    }
  }

  private BodyState readBodyState(SegmentRecord record, Disk.InputFile file) throws IOException {
    ByteBuffer body = record.readBody(file);
    return body.remaining() < record.location().sizeBytes()
        ? BodyState.TORN
        : classifyBody.apply(record.name(), body);
  }

  /**
   * Removes missing segments and their entries, and reports entries beyond the end of their files.
   */
  private void checkSegmentFiles(SegmentCatalog catalog) throws IOException {
    Map<Long, Long> shortFileSizes = new HashMap<>();
    Set<Long> missingIds = new TreeSet<>();
    for (Segment segment : catalog.listSegments()) {
      // A file that has appeared since the listing was not replayed.
      long fileBytes =
          storedSegmentIds.contains(segment.segmentId())
              ? disk.findFileSizeBytes(SegmentPaths.getSegmentPath(segment.segmentId()))
              : -1;
      if (fileBytes < 0) {
        missingIds.add(segment.segmentId());
      }
      if (segment.liveCount() > 0 && fileBytes < segment.lengthBytes()) {
        shortFileSizes.put(segment.segmentId(), fileBytes);
      }
    }
    String previousName = "";
    while (!shortFileSizes.isEmpty()) {
      var entries = catalog.getIndex().listEntries("", previousName, PAGE_ENTRY_COUNT);
      if (entries.isEmpty()) {
        break;
      }
      for (var entry : entries) {
        Location location = entry.getValue();
        long fileBytes = shortFileSizes.getOrDefault(location.segmentId(), Long.MAX_VALUE);
        if (fileBytes < 0) {
          catalog.applyChanges(List.of(new Change(entry.getKey(), location, Location.TOMBSTONE)));
        } else if (fileBytes < location.getEndOffset()) {
          damageListener.accept(entry.getKey());
        }
      }
      previousName = entries.getLast().getKey();
      if (!isReadOnly) {
        // A checkpoint would list a missing segment without its live records.
        catalog.spillIndex(PackedStore.MAX_CHANGE_COUNT);
      }
    }
    // As an empty segment, a file that returns would be deleted. An unknown one causes a rebuild.
    catalog.removeSegments(missingIds);
  }
}
