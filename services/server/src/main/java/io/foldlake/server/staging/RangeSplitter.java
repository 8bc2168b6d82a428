package io.foldlake.server.staging;

import io.foldlake.server.protocol.KeyPosition;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Divides a range of spilled rows by their whole keys, where the truncated samples are all equal.
 */
final class RangeSplitter {
  /** The block {@code blockIndexes[index]} of a file, which starts at {@code position}. */
  private record Cursor(SpillFile file, int[] blockIndexes, int index, KeyPosition position) {}

  private RangeSplitter() {}

  /**
   * Returns a position after the start of {@code range} before which the blocks have about {@code
   * maxBytes}, or the end of the range. Throws UncheckedIOException.
   */
  static KeyPosition findSplitPosition(List<SpillFile> files, RowSelection range, long maxBytes) {
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(Comparator.comparing(Cursor::position, KeyPosition.ORDER));
    files.forEach(file -> addCursor(cursors, file, file.findBlocks(range), 0));
    long sizeBytes = 0;
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      int order = KeyPosition.ORDER.compare(cursor.position(), range.getFrom());
      if (order > 0 && sizeBytes >= maxBytes) {
        return cursor.position();
      }
      if (order >= 0) {
        sizeBytes += cursor.file().getDecodedBytes(cursor.blockIndexes()[cursor.index()]);
      }
      addCursor(cursors, cursor.file(), cursor.blockIndexes(), cursor.index() + 1);
    }
    return range.getTo();
  }

  private static void addCursor(
      PriorityQueue<Cursor> cursors, SpillFile file, int[] blockIndexes, int index) {
    if (index < blockIndexes.length) {
      cursors.add(
          new Cursor(file, blockIndexes, index, file.readFirstPosition(blockIndexes[index])));
    }
  }
}
