package io.foldlake.table.prepare;

import io.foldlake.table.metadata.ChangelogFile;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * The changes of an early chunk's {@code keys} against one base, in key order across {@code files}.
 */
record EarlyChanges(
    BitSet keys, BitSet keysWithBeforeImage, BitSet keysWithAfterImage, List<ChangelogFile> files) {
  /**
   * Returns each file with the rows of the keys that a later element of {@code resolutions} has.
   */
  static Map<ChangelogFile, RoaringBitmap> findSkippedChanges(List<EarlyChanges> resolutions) {
    Map<ChangelogFile, RoaringBitmap> skippedByFile = new LinkedHashMap<>();
    BitSet replacedKeys = new BitSet();
    for (EarlyChanges resolution : resolutions.reversed()) {
      int key = resolution.keys().nextSetBit(0);
      for (ChangelogFile file : resolution.files()) {
        RoaringBitmap skippedRows = new RoaringBitmap();
        // A file ends between two keys.
        for (int row = 0; row < file.changeCount(); key = resolution.keys().nextSetBit(key + 1)) {
          for (int endRow = row + resolution.countChanges(key); row < endRow; row++) {
            if (replacedKeys.get(key)) {
              skippedRows.add(row);
            }
          }
        }
        skippedByFile.put(file, skippedRows);
      }
      replacedKeys.or(resolution.keys());
    }
    return skippedByFile;
  }

  private int countChanges(int key) {
    return (keysWithBeforeImage.get(key) ? 1 : 0) + (keysWithAfterImage.get(key) ? 1 : 0);
  }
}
