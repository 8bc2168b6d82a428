package io.foldlake.table.prepare;

import io.foldlake.table.files.SliceId;
import io.foldlake.table.read.SliceMatches;
import java.util.Arrays;
import java.util.BitSet;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/** The keys whose old row is in {@code target}. The n-th key index has the n-th row. */
record OldRows(int bucket, SliceId target, RoaringBitmap keyIndexes, RoaringBitmap rows) {
  /** {@code keyIndexes} maps the key indexes of {@code matches} to those of the chunk. */
  static OldRows convertMatches(int bucket, SliceMatches matches, int[] keyIndexes) {
    return new OldRows(
        bucket,
        SliceId.of(matches.slice()),
        RoaringBitmap.bitmapOf(
            Arrays.stream(matches.keyIndexes()).map(key -> keyIndexes[key]).toArray()),
        RoaringBitmap.bitmapOf(matches.rows()));
  }

  OldRows removeKeys(BitSet removedKeys) {
    if (removedKeys.isEmpty()) {
      return this;
    }
    RoaringBitmapWriter<RoaringBitmap> keptKeys = RoaringBitmapWriter.writer().get();
    RoaringBitmapWriter<RoaringBitmap> keptRows = RoaringBitmapWriter.writer().get();
    IntIterator rowIterator = rows.getIntIterator();
    for (IntIterator keyIterator = keyIndexes.getIntIterator(); keyIterator.hasNext(); ) {
      int keyIndex = keyIterator.next();
      int row = rowIterator.next();
      if (!removedKeys.get(keyIndex)) {
        keptKeys.add(keyIndex);
        keptRows.add(row);
      }
    }
    return new OldRows(bucket, target, keptKeys.get(), keptRows.get());
  }
}
