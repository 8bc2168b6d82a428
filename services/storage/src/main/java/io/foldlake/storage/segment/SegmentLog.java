package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import io.foldlake.storage.segment.SegmentCatalog.Change;
import io.foldlake.storage.segment.SegmentWriter.Append;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A catalog and the writers of its open segments. Long-lived records have writers of their own, so
 * that segments become empty without copying. Elastic work has writers of its own, so that no
 * commit waits for a task of low priority. Thread-safe.
 */
final class SegmentLog {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
  private static final int WRITER_COUNT = 5;

  final SegmentCatalog catalog;

  /** The last one writes deletions. */
  private final List<SegmentWriter> writers;

  SegmentLog(Disk disk, SegmentCatalog catalog, int segmentBytes) {
    this.catalog = catalog;
    writers =
        Stream.generate(() -> new SegmentWriter(disk, catalog, segmentBytes))
            .limit(WRITER_COUNT)
            .toList();
  }

  SegmentWriter getWriter(boolean isElastic, boolean isLongLived) {
    return writers.get((isElastic ? 2 : 0) + (isLongLived ? 1 : 0));
  }

  /** Applies the deletions even if their records cannot be written, as on a full disk. */
  void appendDeletions(List<Append> deletions) {
    try {
      writers.getLast().appendRecords(deletions);
    } catch (IOException e) {
      LOG.debug("Cannot write deletion records; the next checkpoint covers them", e);
      catalog.applyChanges(
          deletions.stream()
              .map(append ->
                  new Change(append.name(), append.previousLocation(), Location.TOMBSTONE))
              .toList());
    }
  }

  /** Closes the segment if it is open. */
  void closeSegment(long segmentId) {
    writers.stream()
        .filter(writer -> writer.getSegmentId() == segmentId)
        .forEach(writer -> writer.closeSegment(segmentId));
  }

  void closeIdleSegments() {
    writers.forEach(SegmentWriter::closeIdleSegment);
  }
}
