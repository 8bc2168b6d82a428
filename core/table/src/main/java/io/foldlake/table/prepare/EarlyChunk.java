package io.foldlake.table.prepare;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * A chunk of one large commit that is prepared before the commit has a snapshot. Immutable; it
 * holds about four bytes a key, and every object that it names is durable.
 *
 * <p>A key index is the rank of a key in the chunk's (bucket, key) order. A key is stale if its
 * stored row may have changed or moved since the key was resolved.
 */
public sealed interface EarlyChunk permits LastWriteEarlyChunk, MergedEarlyChunk {
  /** Returns the size of the chunk's incoming rows in memory. */
  long getSizeBytes();

  /**
   * Returns the chunk as resolved against {@code states}, which are of the same or a later
   * snapshot. It reads no file of the earlier base that {@code states} do not name. Throws {@link
   * CommitRefusedException}.
   */
  EarlyChunk advanceBase(SortedMap<Integer, BucketState> states, long epoch);

  /** Returns the new rows of each bucket and the positions that they supersede. */
  List<ChunkOutput.BucketChange> describeBucketChanges();

  /** Returns each changelog file with the rows of the keys that a later resolution replaced. */
  Map<ChangelogFile, RoaringBitmap> findSkippedChanges();
}
