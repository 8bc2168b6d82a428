package io.foldlake.table.files;

import io.foldlake.format.ConcurrentRangeReader;
import io.foldlake.format.RangeReader;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.format.parquet.EncodedFile;
import io.foldlake.format.parquet.PageCache;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.SharedLoads;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives access to the slices of one table: decoded in memory if young, else in their files.
 * Thread-safe.
 */
public final class SliceStore {
  /** The node's caches, keyed by the random ids of immutable objects. */
  public record Caches(
      BoundedCache<ObjectRef, ResidentFile> residentFiles,
      BoundedCache<ObjectRef, DataFile> openFiles,
      BoundedCache<ObjectRef, EncodedFile> convertedFiles,
      BoundedCache<TableDictionaries, TableDictionaries.Entry> encoders,
      PageCache pages,
      FileConversions conversions) {}

  private final TableObjects objects;
  private final SizeLimits limits;
  private final Caches caches;
  private final TableDictionaries dictionaries;
  private final SharedLoads<ObjectRef, DataFile> fileOpenings = new SharedLoads<>();

  public SliceStore(TableObjects objects, SizeLimits limits, Caches caches) {
    this.objects = objects;
    this.limits = limits;
    this.caches = caches;
    dictionaries = new TableDictionaries(caches.encoders(), limits);
  }

  /** Returns a store with other caches, whose conversions count in this node's budget. */
  public SliceStore withCaches(Caches other) {
    return new SliceStore(
        objects,
        limits,
        new Caches(
            other.residentFiles(),
            other.openFiles(),
            other.convertedFiles(),
            other.encoders(),
            other.pages(),
            caches.conversions()));
  }

  public TableDictionaries getDictionaries() {
    return dictionaries;
  }

  public TableObjects getObjects() {
    return objects;
  }

  public Scheduler getScheduler() {
    return objects.scheduler();
  }

  public SizeLimits getLimits() {
    return limits;
  }

  /**
   * Returns the size up to which a new run stays decoded, on an owner of {@code bucketCount}
   * buckets.
   */
  public long getMaxResidentRunBytes(int bucketCount) {
    return caches.residentFiles().getCapacityBytes() / (4L * Math.max(1, bucketCount));
  }

  /**
   * Returns the most old and new rows of an {@link UnflushedFile}. The converted files of a
   * bucket's runs then fit their cache together.
   */
  public long getMaxUnflushedFileBytes() {
    return Math.min(limits.sliceBytes(), caches.convertedFiles().getCapacityBytes()) / 8;
  }

  /** Returns the file of {@code slice} if it is in memory with the columns of {@code schema}. */
  public @Nullable ResidentFile findResidentFile(TableSchema schema, Slice slice) {
    ResidentFile resident = caches.residentFiles().getValue(slice.file());
    return resident != null && Objects.equals(resident.getSchema(), schema) ? resident : null;
  }

  public @Nullable DataFile findOpenFile(ObjectRef file) {
    return caches.openFiles().getValue(file);
  }

  long getPageCapacityBytes() {
    return caches.pages().getCapacityBytes();
  }

  long getOpenFileCapacityBytes() {
    return caches.openFiles().getCapacityBytes();
  }

  public boolean hasRowFiles() {
    return caches.pages().hasRowFiles();
  }

  public DataFile openFile(ObjectRef file) {
    DataFile cached = findOpenFile(file);
    if (cached != null) {
      return cached;
    }
    // Opening an unflushed file decompresses all its pages, so its callers share that too.
    return file.isChangelog() ? fileOpenings.loadValue(file, () -> loadFile(file)) : loadFile(file);
  }

  private DataFile loadFile(ObjectRef file) {
    DataFile cached = findOpenFile(file);
    if (cached != null) {
      return cached;
    }
    String name = file.getName(objects.tableId());
    DataFile opened =
        file.isChangelog()
            ? DataFile.openWrittenFile(name, convertFile(file), createReader(file), caches.pages())
            : DataFile.openFile(name, file.sizeBytes(), createReader(file), caches.pages());
    DataFile openedMeanwhile = findOpenFile(file);
    if (openedMeanwhile != null) {
      opened.releaseCache();
      return openedMeanwhile;
    }
    cacheFile(file, opened);
    return opened;
  }

  /** Opens, concurrently, the files of those {@code slices} that are not in memory. */
  public void openFiles(TableSchema schema, List<Slice> slices) {
    List<ObjectRef> files =
        slices.stream()
            .filter(slice ->
                findResidentFile(schema, slice) == null && findOpenFile(slice.file()) == null)
            .map(Slice::file)
            .distinct()
            .toList();
    ParallelLoop.runIterations(getScheduler(), files.size(), index -> openFile(files.get(index)));
  }

  /** Returns how many rows of {@code slice} to decode at a time. */
  public int getBatchRowCount(TableSchema schema, Slice slice) {
    // Columns that were added after the slice was written take memory too.
    long minimumBytes = (long) Integer.BYTES * schema.columns().size() * slice.rowCount();
    return Math.clamp(
        limits.getBatchBytes()
            * slice.rowCount()
            / Math.max(Math.max(1, minimumBytes), slice.decodedBytes()),
        1,
        limits.batchRowCount());
  }

  /** Frees the memory of a slice that is no longer live. Files that other slices share age out. */
  public void releaseSlice(Slice slice) {
    ResidentFile resident = caches.residentFiles().getValue(slice.file());
    if (resident != null && resident.releaseSlice(slice)) {
      caches.residentFiles().removeValue(slice.file());
    }
    if (slice.rowCount() == slice.fileRowCount()) {
      closeFile(slice.file());
      caches.convertedFiles().removeValue(slice.file());
    }
  }

  /** Frees the cached content and the row file of {@code file}. */
  void closeFile(ObjectRef file) {
    caches.openFiles().removeValue(file);
  }

  public void releaseMemory() {
    caches.residentFiles().removeValuesOf(this);
    caches.openFiles().removeValuesOf(this);
    caches.convertedFiles().removeValuesOf(this);
    dictionaries.releaseMemory();
  }

  void cacheResidentFile(ObjectRef file, ResidentFile resident) {
    caches.residentFiles().putValue(this, file, resident, resident.getSizeBytes());
  }

  void cacheWrittenFile(ObjectRef file, EncodedFile content) {
    cacheFile(
        file,
        DataFile.openWrittenFile(
            file.getName(objects.tableId()), content, createReader(file), caches.pages()));
  }

  private void cacheFile(ObjectRef file, DataFile dataFile) {
    caches.openFiles().putValue(this, file, dataFile, dataFile.getResidentSizeBytes());
  }

  /** Returns the size of a data file, or of the one that an {@link UnflushedFile} converts to. */
  public int getDataFileBytes(ObjectRef file) {
    return file.isChangelog() ? convertFile(file).sizeBytes() : file.sizeBytes();
  }

  /** Reads a range of the file whose size {@link #getDataFileBytes} returns. */
  public ByteBuffer readDataRange(ObjectRef file, long offset, int length) {
    return createReader(file).readRange(offset, length);
  }

  private EncodedFile convertFile(ObjectRef file) {
    EncodedFile converted = caches.convertedFiles().getValue(file);
    return converted != null
        ? converted
        : caches.conversions().convertFile(objects, file, caches.convertedFiles(), this);
  }

  private RangeReader createReader(ObjectRef file) {
    if (file.isChangelog()) {
      return UnflushedFile.createReader(() -> convertFile(file));
    }
    String name = file.getName(objects.tableId());
    return new ConcurrentRangeReader(
        (offset, length) -> objects.store().readRange(name, offset, length), getScheduler());
  }
}
