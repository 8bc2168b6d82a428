package io.foldlake.table.files;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.PageCache;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares the files of an owner's buckets for reads by key, before commits need them. Where the
 * buckets exceed the page cache, it holds their young runs, and the others get row files. See
 * journal/cold-start.md. Not thread-safe.
 */
public final class BucketPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(BucketPreloader.class);

  private final SliceStore store;

  /** For each live file that was preloaded, whether it was as a rarely read one. */
  private Map<ObjectRef, Boolean> preloadedFiles = Map.of();

  private volatile boolean exceedsCache;

  public BucketPreloader(SliceStore store) {
    this.store = store;
  }

  /** Preloads the files of {@code buckets} that earlier calls did not. Blocks. */
  public void preloadBuckets(TableSchema schema, Collection<BucketState> buckets) {
    Map<ObjectRef, Boolean> files = classifyFiles(schema, buckets);
    for (boolean isRarelyRead : List.of(false, true)) {
      // The next call retries a file that is removed here.
      files
          .entrySet()
          .removeIf(entry ->
              entry.getValue() == isRarelyRead
                  && !entry.getValue().equals(preloadedFiles.get(entry.getKey()))
                  && !tryPreloadFile(entry.getKey(), isRarelyRead));
    }
    preloadedFiles = files;
  }

  /** Returns whether the buckets of the last call need row files. Any thread can call it. */
  public boolean exceedsCache() {
    return exceedsCache;
  }

  /** Returns the files that one bucket has to itself, and whether each is rarely read. */
  private Map<ObjectRef, Boolean> classifyFiles(
      TableSchema schema, Collection<BucketState> buckets) {
    long capacityBytes = store.getPageCapacityBytes();
    long totalBytes = 0;
    for (BucketState bucket : buckets) {
      for (SortedRun run : bucket.runs()) {
        totalBytes += sumCachedBytes(run);
      }
    }
    // The page cache loads files into three quarters of its capacity.
    exceedsCache = totalBytes > capacityBytes / 4 * 3;
    long bucketBudgetBytes = exceedsCache ? capacityBytes / 2 / buckets.size() : Long.MAX_VALUE;
    Map<ObjectRef, Boolean> files = new LinkedHashMap<>();
    for (BucketState bucket : buckets) {
      long youngerBytes = 0;
      for (SortedRun run : bucket.runs().reversed()) {
        youngerBytes += sumCachedBytes(run);
        for (Slice slice : run.slices()) {
          if (isWholeFile(slice) && store.findResidentFile(schema, slice) == null) {
            files.put(slice.file(), youngerBytes > bucketBudgetBytes);
          }
        }
      }
    }
    return files;
  }

  private static boolean isWholeFile(Slice slice) {
    return slice.rowCount() == slice.fileRowCount();
  }

  private static long sumCachedBytes(SortedRun run) {
    long sizeBytes = 0;
    for (Slice slice : run.slices()) {
      if (isWholeFile(slice)) {
        sizeBytes += PageCache.computeCachedBytes(slice.file().sizeBytes(), slice.rowCount());
      }
    }
    return sizeBytes;
  }

  private boolean tryPreloadFile(ObjectRef file, boolean isRarelyRead) {
    store.getScheduler().getCommitGate().awaitTurn();
    try {
      store.openFile(file).preloadContent(isRarelyRead);
      return true;
    } catch (FoldlakeException e) {
      // A file that was merged meanwhile can have expired. Readers report any other cause.
      LOG.debug("Cannot preload file={}", file, e);
      return false;
    }
  }
}
