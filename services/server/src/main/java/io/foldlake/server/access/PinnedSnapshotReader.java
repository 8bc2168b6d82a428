package io.foldlake.server.access;

import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.table.TableEngine;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.Tombstones;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Reads one snapshot on the gateway, from its cache or the file service. */
final class PinnedSnapshotReader implements SnapshotReader {
  private final TableEngine engine;
  private final SnapshotResolver resolver;
  private final Snapshot snapshot;
  private final Runnable unpinSnapshot;
  private final Runnable extendPin;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  PinnedSnapshotReader(
      TableEngine engine,
      SnapshotResolver resolver,
      Snapshot snapshot,
      Runnable unpinSnapshot,
      Runnable extendPin) {
    this.extendPin = extendPin;
    this.engine = engine;
    this.resolver = resolver;
    this.snapshot = snapshot;
    this.unpinSnapshot = unpinSnapshot;
  }

  @Override
  public Snapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public Iterator<RowBatch> scanBucket(
      TableDefinition definition,
      int bucket,
      List<Integer> columnIndexes,
      List<ColumnFilter> filters) {
    return openIterator(() ->
        engine.scanBucket(definition, snapshot.getBuckets().get(bucket), columnIndexes, filters));
  }

  @Override
  public Iterator<RowBatch> scanDeletedKeys(int bucket) {
    return openIterator(
        () -> engine.scanDeletedKeys(snapshot.getDefinition(), snapshot.getBuckets().get(bucket)));
  }

  private Iterator<RowBatch> openIterator(Supplier<Iterator<RowBatch>> opener) {
    Iterator<RowBatch> batches = readFiles(opener);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return readFiles(batches::hasNext);
      }

      @Override
      public RowBatch next() {
        return readFiles(batches::next);
      }
    };
  }

  @Override
  public Tombstones.Versions lookUpTombstones(RowBatch keyRows) {
    return readFiles(() ->
        engine.lookUpTombstones(snapshot.getDefinition(), snapshot.getBuckets()::get, keyRows));
  }

  @Override
  public void visitTombstoneKeys(int bucket, Consumer<RowBatch> visitor) {
    readFiles(() -> {
      engine.visitTombstoneKeys(
          snapshot.getDefinition(), snapshot.getBuckets().get(bucket), visitor);
      return bucket;
    });
  }

  @Override
  public List<String> verifyBuckets(List<Integer> buckets, int maxViolationCount) {
    return readFiles(() ->
        engine.verifyBuckets(
            snapshot.getDefinition(),
            buckets.stream().map(snapshot.getBuckets()::get).toList(),
            maxViolationCount));
  }

  @Override
  public RoaringBitmap readDeletedRows(int bucket, int runIndex, Slice slice) {
    return readFiles(() ->
        engine.readDeletedRows(
            snapshot.getDefinition(), snapshot.getBuckets().get(bucket), runIndex, slice));
  }

  @Override
  public int getDataFileBytes(ObjectRef file) {
    return readFiles(() -> engine.getDataFileBytes(file));
  }

  @Override
  public DataFile openDataFile(ObjectRef file) {
    return readFiles(() -> engine.openDataFile(file));
  }

  @Override
  public ByteBuffer readFileRange(ObjectRef file, long offset, int length) {
    return readFiles(() -> engine.readFileRange(file, offset, length));
  }

  private <T> T readFiles(Supplier<T> read) {
    return resolver.readSnapshotFiles(snapshot.getSnapshotId(), read);
  }

  @Override
  public void keepForResumption() {
    extendPin.run();
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      unpinSnapshot.run();
    }
  }
}
