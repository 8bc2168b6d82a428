package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a {@link RowFile} for each data file that is often read by position and is not in the page
 * cache, and deletes it when it is idle or the disk needs the space. A failure only leaves the data
 * file to be read by column. Thread-safe. See journal/cold-reads.md.
 */
final class RowFileCache {
  private static final Logger LOG = LoggerFactory.getLogger(RowFileCache.class);

  /** A file is copied after one miss for this many of its rows, within {@link #MISS_WINDOW}. */
  private static final int ROWS_PER_MISS = 1 << 15;

  private static final int MIN_MISS_COUNT = 4;
  private static final Duration MISS_WINDOW = Duration.ofSeconds(30);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);
  private static final int HELD_SWEEP_COUNT = 3;
  private static final int MAX_BUILDER_COUNT = 2;
  private static final int MAX_FILE_COUNT = 8192;
  private static final int MAX_MEAN_ROW_BYTES = 16 << 10;

  /** Above the file service's reserve, so that row files go before any commit is refused. */
  private static final long MAX_RESERVE_BYTES = 5L << 30;

  private final PageCache pages;
  private final Disk disk;
  private final Scheduler scheduler;
  private final HeldBlocks heldBlocks;
  private final LinkedHashSet<Entry> requestedEntries = new LinkedHashSet<>();
  private final LinkedHashSet<Entry> builtEntries = new LinkedHashSet<>();
  private final LongAdder hitCount = new LongAdder();
  private long missCount;
  private long buildCount;
  private long fileBytes;
  private int builderCount;
  private int lastFileId;
  private boolean isSweepScheduled;

  /** The state of one data file, guarded by the cache. */
  final class Entry {
    private final BlockStore store;
    private volatile @Nullable RowFile file;
    private volatile long lastUseNanos;
    private long windowStartNanos = scheduler.getNanoTime();
    private int windowMissCount;
    private boolean isRequested;
    private boolean isReleased;

    Entry(BlockStore store) {
      this.store = store;
    }

    @Nullable RowFile getFile() {
      return file;
    }

    void recordHits(int rowCount) {
      lastUseNanos = scheduler.getNanoTime();
      hitCount.add(rowCount);
    }

    /** Notes rows that were read by column, and requests the copy if there were enough. */
    void recordMisses(int rowCount) {
      FileDirectory directory = store.directory;
      synchronized (RowFileCache.this) {
        missCount += rowCount;
        long elapsedNanos = scheduler.getNanoTime() - windowStartNanos;
        if (elapsedNanos < 0
            || isRequested
            || isReleased
            || directory.decodedSizeBytes() / directory.rowCount() > MAX_MEAN_ROW_BYTES) {
          return;
        }
        if (elapsedNanos > MISS_WINDOW.toNanos()) {
          windowStartNanos += elapsedNanos;
          windowMissCount = 0;
        }
        windowMissCount += rowCount;
        if (windowMissCount >= Math.max(MIN_MISS_COUNT, directory.rowCount() / ROWS_PER_MISS)) {
          isRequested = true;
          requestedEntries.add(this);
          if (builderCount < MAX_BUILDER_COUNT) {
            builderCount++;
            // Not in the background: until the copy exists, reads by column take the CPU it needs.
            scheduler.execute(RowFileCache.this::buildRequestedFiles);
          }
        }
      }
    }

    /** Deletes the copy after a failed read. */
    void discardFile(RowFile failedFile, IOException failure) {
      synchronized (RowFileCache.this) {
        if (failedFile.equals(file)) {
          LOG.warn(
              "Discarding the row file of data file={}: {}", store.fileName, failure.toString());
          removeFile();
        }
      }
    }

    /** Deletes the copy and builds no other. Does not block. */
    void releaseEntry() {
      synchronized (RowFileCache.this) {
        isReleased = true;
        requestedEntries.remove(this);
        removeFile();
      }
    }

    private void removeFile() {
      RowFile removed = file;
      if (removed != null) {
        file = null;
        builtEntries.remove(this);
        fileBytes -= removed.index.getFileBytes();
        pages.unpinBytes(removed.index.getSizeBytes());
        scheduler.execute(() -> deleteFile(removed.fileId, removed.input));
      }
      isRequested = false;
      windowMissCount = 0;
      windowStartNanos = scheduler.getNanoTime() + RETRY_DELAY.toNanos();
    }
  }

  RowFileCache(PageCache pages, Disk disk, Scheduler scheduler) {
    this.pages = pages;
    this.disk = disk;
    this.scheduler = scheduler;
    heldBlocks = new HeldBlocks(disk, pages.getCapacityBytes() / 4);
    try {
      for (String path : disk.list("")) {
        disk.delete(path);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the row files of the previous run: {}", e.toString());
    }
  }

  synchronized Map<String, Long> getCounters() {
    Map<String, Long> counters = new TreeMap<>();
    counters.put("row_file_bytes", fileBytes);
    counters.put("row_file_build_count", buildCount);
    counters.put("row_file_hit_count", hitCount.sum());
    counters.put("row_file_miss_count", missCount);
    return counters;
  }

  private void buildRequestedFiles() {
    while (true) {
      Entry entry;
      int fileId;
      boolean isBelowFileLimit;
      synchronized (this) {
        if (requestedEntries.isEmpty()) {
          builderCount--;
          return;
        }
        entry = requestedEntries.removeFirst();
        fileId = ++lastFileId;
        isBelowFileLimit = builtEntries.size() < MAX_FILE_COUNT;
      }
      // The margin keeps a copy from being deleted as soon as the disk's other content grows.
      boolean hasSpace =
          isBelowFileLimit && readSpareBytes(1.1) > entry.store.directory.decodedSizeBytes();
      RowFile file = hasSpace ? buildFile(entry, fileId) : null;
      if (!addFile(entry, file) && hasSpace) {
        deleteFile(fileId, file == null ? null : file.input);
      }
    }
  }

  private @Nullable RowFile buildFile(Entry entry, int fileId) {
    try {
      RowFile.Index index;
      try (Disk.OutputFile output = disk.createFile(getPath(fileId))) {
        index = new RowFileWriter(entry.store, fileId).writeRows(output);
      }
      return new RowFile(
          fileId, index, disk.openRandomAccessFile(getPath(fileId)), entry.store, heldBlocks);
    } catch (IOException | RuntimeException e) {
      // Usually the data file expired meanwhile. Its readers report any damage.
      LOG.debug("Cannot build the row file of data file={}", entry.store.fileName, e);
      return null;
    }
  }

  private synchronized boolean addFile(Entry entry, @Nullable RowFile file) {
    if (file == null || entry.isReleased || !pages.pinBytes(file.index.getSizeBytes())) {
      entry.removeFile();
      return false;
    }
    entry.lastUseNanos = scheduler.getNanoTime();
    entry.file = file;
    builtEntries.add(entry);
    fileBytes += file.index.getFileBytes();
    buildCount++;
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      scheduler.schedule(SWEEP_INTERVAL, this::sweepFiles);
    }
    return true;
  }

  /** Deletes idle copies, and the least recently used ones while the disk is below its reserve. */
  private void sweepFiles() {
    long spareBytes = readSpareBytes(1);
    long cacheableBytes = disk.getCacheableBytes();
    synchronized (this) {
      heldBlocks.shouldBypassCache = fileBytes / 2 > cacheableBytes;
      record Use(Entry entry, long idleNanos) {}
      long nowNanos = scheduler.getNanoTime();
      List<Use> uses = new ArrayList<>();
      for (Entry entry : builtEntries) {
        long idleNanos = nowNanos - entry.lastUseNanos;
        if (spareBytes < 0 || idleNanos > IDLE_TIMEOUT.toNanos()) {
          uses.add(new Use(entry, idleNanos));
        }
      }
      uses.sort(Comparator.comparingLong(Use::idleNanos).reversed());
      for (Use use : uses) {
        if (spareBytes < 0 || use.idleNanos > IDLE_TIMEOUT.toNanos()) {
          spareBytes += requireNonNull(use.entry.file).index.getFileBytes();
          use.entry.removeFile();
        }
      }
      isSweepScheduled = !builtEntries.isEmpty();
      heldBlocks.sweepBlocks(isSweepScheduled ? HELD_SWEEP_COUNT : 0);
      if (isSweepScheduled) {
        scheduler.schedule(SWEEP_INTERVAL, this::sweepFiles);
      }
    }
  }

  /** Returns the free bytes above {@code reserveFactor} times the reserve. */
  private long readSpareBytes(double reserveFactor) {
    try {
      return disk.getFreeBytes()
          - (long) (reserveFactor * Math.min(disk.getCapacityBytes() / 6, MAX_RESERVE_BYTES));
    } catch (IOException e) {
      return 0;
    }
  }

  private void deleteFile(int fileId, Disk.@Nullable InputFile input) {
    try (input) {
      disk.delete(getPath(fileId));
    } catch (IOException e) {
      LOG.warn("Cannot delete row file={}: {}", getPath(fileId), e.toString());
    }
  }

  private static String getPath(int fileId) {
    return fileId + ".rows";
  }
}
