package io.foldlake.table.read;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowEncoder;
import io.foldlake.format.TableSchema;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.files.ResidentFile;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The current rows of the keys {@code [fromKey, toKey)}. Key {@code fromKey + i} has row {@code
 * rowIndexes[i]} of {@code sources[sourceIndexes[i]]}, or none if its source index is {@link
 * #ABSENT}.
 *
 * @param sizeBytes about the size of those rows
 */
public record FetchedRows(
    int fromKey,
    int toKey,
    List<RowBatch> sources,
    int[] sourceIndexes,
    int[] rowIndexes,
    long sizeBytes) {
  public static final int ABSENT = -1;

  /**
   * A file in memory whose rows are all this small is not copied, and its rows count at their mean
   * size.
   */
  private static final int MAX_ESTIMATED_ROW_BYTES = 4096;

  private record Read(SliceMatches matches, int from, int to, int sourceIndex) {}

  /** The size of rows and of the largest of them, if each has the mean size of its slice. */
  public record Estimate(long totalBytes, long maxRowBytes) {}

  /** Estimates the current rows of the keys {@code [fromKey, toKey)} without reading them. */
  public static Estimate estimateRows(
      TableSchema schema, List<SliceMatches> allMatches, int fromKey, int toKey) {
    long totalBytes = 0;
    long maxRowBytes = 0;
    for (SliceMatches matches : allMatches) {
      int rowCount =
          findFirstIndex(matches.keyIndexes(), toKey)
              - findFirstIndex(matches.keyIndexes(), fromKey);
      if (rowCount > 0) {
        long rowBytes = estimateRowBytes(schema, matches.slice());
        totalBytes += rowBytes * rowCount;
        maxRowBytes = Math.max(maxRowBytes, rowBytes);
      }
    }
    return new Estimate(totalBytes, maxRowBytes);
  }

  /** Columns that were added after the slice was written take memory too. */
  public static long estimateRowBytes(TableSchema schema, Slice slice) {
    return Math.max(
        (long) Integer.BYTES * schema.columns().size(),
        Math.ceilDiv(slice.decodedBytes(), slice.rowCount()));
  }

  /** Returns the rows, or null if there are several keys and their rows exceed {@code maxBytes}. */
  public static @Nullable FetchedRows fetchRows(
      SliceStore store,
      TableSchema schema,
      RowEncoder encoder,
      List<SliceMatches> allMatches,
      int fromKey,
      int toKey,
      long maxBytes) {
    long byteLimit = toKey - fromKey > 1 ? maxBytes : Long.MAX_VALUE;
    int[] sourceIndexes = new int[toKey - fromKey];
    int[] rowIndexes = new int[toKey - fromKey];
    Arrays.fill(sourceIndexes, ABSENT);
    RowBatch[] sources = new RowBatch[allMatches.size()];
    int sourceCount = 0;
    List<Read> reads = new ArrayList<>();
    List<Read> largeReads = new ArrayList<>();
    IdentityHashMap<ResidentFile, Integer> sharedIndexes = new IdentityHashMap<>();
    long estimatedBytes = 0;
    for (SliceMatches matches : allMatches) {
      int[] keyIndexes = matches.keyIndexes();
      int from = findFirstIndex(keyIndexes, fromKey);
      int to = findFirstIndex(keyIndexes, toKey);
      if (from == to) {
        continue;
      }
      ResidentFile resident = matches.resident();
      boolean isShared = resident != null && resident.getMaxRowBytes() <= MAX_ESTIMATED_ROW_BYTES;
      int sourceIndex = sourceCount;
      if (isShared) {
        Integer sharedIndex = sharedIndexes.putIfAbsent(resident, sourceCount);
        sourceIndex = sharedIndex == null ? sourceCount++ : sharedIndex;
        sources[sourceIndex] = requireNonNull(resident).getRows();
        estimatedBytes += matches.slice().decodedBytes() * (to - from) / matches.slice().rowCount();
      } else {
        boolean isLarge =
            estimateRowBytes(schema, matches.slice()) * (to - from)
                > store.getLimits().getBatchBytes();
        (isLarge ? largeReads : reads).add(new Read(matches, from, to, sourceCount++));
      }
      int firstRow = matches.slice().firstRow();
      for (int index = from; index < to; index++) {
        sourceIndexes[keyIndexes[index] - fromKey] = sourceIndex;
        rowIndexes[keyIndexes[index] - fromKey] =
            isShared ? firstRow + matches.rows()[index] : index - from;
      }
    }
    AtomicLong sizeBytes = new AtomicLong(estimatedBytes);
    Consumer<Read> reader =
        read -> {
          if (sizeBytes.get() <= byteLimit) {
            RowBatch rows;
            try {
              rows = readRows(store, schema, encoder, read);
            } catch (FoldlakeException e) {
              throw KeyFailureException.createForFile(e, read.matches().slice().file(), allMatches);
            }
            sources[read.sourceIndex()] = rows;
            sizeBytes.addAndGet(rows.getSizeBytes());
          }
        };
    // One at a time, so that they pass the limit by at most one read, within the caller's memory.
    largeReads.forEach(reader);
    ParallelLoop.runIterations(
        store.getScheduler(), reads.size(), index -> reader.accept(reads.get(index)));
    return sizeBytes.get() > byteLimit
        ? null
        : new FetchedRows(
            fromKey,
            toKey,
            Arrays.asList(sources).subList(0, sourceCount),
            sourceIndexes,
            rowIndexes,
            sizeBytes.get());
  }

  private static RowBatch readRows(
      SliceStore store, TableSchema schema, RowEncoder encoder, Read read) {
    SliceMatches matches = read.matches();
    int[] fileRows = new int[read.to() - read.from()];
    for (int index = 0; index < fileRows.length; index++) {
      fileRows[index] = matches.slice().firstRow() + matches.rows()[read.from() + index];
    }
    ResidentFile resident = matches.resident();
    if (resident != null) {
      return resident.getRows().selectRows(fileRows, 0, fileRows.length);
    }
    return store
        .openFile(matches.slice().file())
        .gatherRows(schema.columns(), encoder, fileRows, 0, fileRows.length);
  }

  private static int findFirstIndex(int[] ascendingValues, int leastValue) {
    if (ascendingValues[ascendingValues.length - 1] < leastValue) {
      return ascendingValues.length;
    }
    int index =
        ascendingValues[0] >= leastValue ? 0 : Arrays.binarySearch(ascendingValues, leastValue);
    return index >= 0 ? index : -index - 1;
  }
}
