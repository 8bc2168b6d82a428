package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.KeyHash;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the thread CPU time of each codec operation on the shipments table. The optional argument
 * selects operations by a substring. Random access spreads over 32 copies of a file, about 1 GB, so
 * that it misses the processor's caches.
 */
public final class DataFileBenchmark {
  private static final int ROW_COUNT = 500_000;
  private static final int FILE_COUNT = 32;
  private static final int ROUND_COUNT = 7;
  private static final long ROUND_NANOS = 150_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final String selection;
  private int callCount;

  private DataFileBenchmark(String selection) {
    this.selection = selection;
  }

  public static void main(String[] arguments) {
    DataFileBenchmark benchmark = new DataFileBenchmark(arguments.length == 0 ? "" : arguments[0]);
    benchmark.measureTable(Kind.INT64);
    benchmark.measureTable(Kind.STRING);
  }

  private void measureTable(Kind keyKind) {
    TableSchema schema = Shipments.createSchema(keyKind);
    List<ChangeBatch> batches = Shipments.generateBatches(schema, ROW_COUNT, 1);
    MemoryFile stored = new MemoryFile(DataFileWriter.writeFile(schema, batches));
    System.out.printf(
        "key=%s bytes_per_row=%.1f%n", keyKind, (double) stored.bytes.length / ROW_COUNT);
    PageCache cache = new PageCache(Long.MAX_VALUE);
    List<DataFile> files =
        Stream.generate(() ->
                DataFile.openWrittenFile(
                    "benchmark", DataFileWriter.writeFile(schema, batches), stored, cache))
            .limit(FILE_COUNT)
            .toList();
    RowBatch keyRows =
        RowBatch.concatenateBatches(
            batches.stream()
                .map(batch -> batch.rows().selectColumns(schema.keyIndexes()))
                .toList());
    KeyColumn keys = KeyColumn.encodeKeys(schema, keyRows);
    // Builds the hash tables and anchors, whose cost is measured separately.
    files.forEach(file -> accessEveryPage(file, schema, keys));
    measureOperation(
        "first access, per row of the file",
        ROW_COUNT,
        _ -> accessEveryPage(stored.openFile(new PageCache(Long.MAX_VALUE)), schema, keys));
    measureKeys(keys, files);
    if (keyKind == Kind.INT64) {
      measureWrites(schema, batches, stored);
      measureReads(schema.columns(), files, stored);
    }
  }

  private static RowBatch accessEveryPage(DataFile file, TableSchema schema, KeyColumn allKeys) {
    int[] rows = IntStream.range(0, ROW_COUNT / 500).map(index -> 500 * index).toArray();
    KeyColumn keys = allKeys.selectRows(rows, 0, rows.length);
    file.findKeys(
        keys,
        keys.computeHashes(),
        IntStream.range(0, rows.length).toArray(),
        0,
        rows.length,
        0,
        ROW_COUNT,
        new int[rows.length],
        rows);
    return file.gatherRows(schema.columns(), rows, 0, rows.length);
  }

  private void measureWrites(TableSchema schema, List<ChangeBatch> batches, MemoryFile stored) {
    measureOperation(
        "write 500,000 rows", ROW_COUNT, _ -> DataFileWriter.writeFile(schema, batches));
    for (int rowCount : new int[] {20_480, 1000, 1}) {
      List<ChangeBatch> small = Shipments.generateBatches(schema, rowCount, 2);
      measureOperation(
          "write and open %,d rows".formatted(rowCount),
          rowCount,
          _ ->
              DataFile.openWrittenFile(
                  "benchmark",
                  DataFileWriter.writeFile(schema, small),
                  stored,
                  new PageCache(Long.MAX_VALUE)));
    }
  }

  private void measureReads(
      List<ColumnDefinition> columns, List<DataFile> files, MemoryFile stored) {
    measureOperation(
        "scan 14 columns",
        ROW_COUNT,
        call -> scanFile(files.get(call % FILE_COUNT), columns, 4000));
    measureOperation(
        "scan 2 columns",
        ROW_COUNT,
        call ->
            scanFile(files.get(call % FILE_COUNT), List.of(columns.get(2), columns.get(10)), 4000));
    measureOperation(
        "scan 14 columns in 80-row slices",
        ROW_COUNT,
        call -> scanFile(files.get(call % FILE_COUNT), columns, 80));
    measureOperation(
        "scan 14 columns uncached",
        ROW_COUNT,
        _ -> scanFile(stored.openFile(new PageCache(0)), columns, 4000));
    for (int batchSize : new int[] {1, 10, 100, 2000}) {
      int[][] positions = generatePositions(batchSize);
      measureOperation(
          "gather batches of " + batchSize,
          batchSize,
          call ->
              files
                  .get(call % FILE_COUNT)
                  .gatherRows(columns, positions[call % positions.length], 0, batchSize));
    }
  }

  private void measureKeys(KeyColumn allKeys, List<DataFile> files) {
    for (int batchSize : new int[] {10, 100, 2000}) {
      List<KeyColumn> keys =
          Arrays.stream(generatePositions(batchSize))
              .map(rows -> allKeys.selectRows(rows, 0, batchSize))
              .toList();
      List<long[]> hashes = keys.stream().map(KeyColumn::computeHashes).toList();
      List<long[]> absentHashes =
          keys.stream().map(_ -> random.longs(batchSize).toArray()).toList();
      int[] indexes = IntStream.range(0, batchSize).toArray();
      int[] foundKeys = new int[batchSize];
      int[] foundRows = new int[batchSize];
      for (boolean isPresent : new boolean[] {true, false}) {
        measureOperation(
            "find %s keys, batches of %d".formatted(isPresent ? "present" : "absent", batchSize),
            batchSize,
            call ->
                files
                    .get(call % FILE_COUNT)
                    .findKeys(
                        keys.get(call % keys.size()),
                        (isPresent ? hashes : absentHashes).get(call % keys.size()),
                        indexes,
                        0,
                        batchSize,
                        0,
                        ROW_COUNT,
                        foundKeys,
                        foundRows));
      }
    }
    int[] shuffled = random.ints(40_000, 0, ROW_COUNT).toArray();
    KeyColumn unsorted = allKeys.selectRows(shuffled, 0, shuffled.length);
    int[] buckets =
        Arrays.stream(unsorted.computeHashes())
            .mapToInt(hash -> KeyHash.getBucket(hash, 16))
            .toArray();
    measureOperation("sort 40,000 keys", shuffled.length, _ -> unsorted.sortRows(buckets));
  }

  /** Returns an odd number of ascending batches, so that each one meets every file. */
  private int[][] generatePositions(int batchSize) {
    return Stream.generate(() -> random.ints(batchSize, 0, ROW_COUNT).sorted().toArray())
        .limit(200_000 / batchSize + 1)
        .toArray(int[][]::new);
  }

  private static long scanFile(DataFile file, List<ColumnDefinition> columns, int batchSize) {
    RowReader reader = file.createReader(columns, ROW_COUNT, false);
    long sizeBytes = 0;
    for (int row = 0; row < ROW_COUNT; row += batchSize) {
      sizeBytes += reader.readRows(row, row + batchSize).getSizeBytes();
    }
    return sizeBytes;
  }

  private void measureOperation(String name, int rowsPerCall, IntFunction<Object> operation) {
    if (!name.contains(selection)) {
      return;
    }
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    double[] nanosPerRow = new double[ROUND_COUNT];
    for (int round = -3; round < ROUND_COUNT; round++) {
      long startCpuNanos = threads.getCurrentThreadCpuTime();
      long rowCount = 0;
      for (long start = System.nanoTime();
          System.nanoTime() - start < ROUND_NANOS;
          rowCount += rowsPerCall) {
        requireNonNull(operation.apply(callCount++));
      }
      nanosPerRow[Math.max(0, round)] =
          (double) (threads.getCurrentThreadCpuTime() - startCpuNanos) / rowCount;
    }
    Arrays.sort(nanosPerRow);
    System.out.printf(
        "%-40s %8.1f ns/row (%.1f to %.1f)%n",
        name, nanosPerRow[ROUND_COUNT / 2], nanosPerRow[0], nanosPerRow[ROUND_COUNT - 1]);
  }
}
