package io.foldlake.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.Columns;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RandomTable;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowEncoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DataFileRoundTripTest {
  private static final int[] ROW_COUNTS = {1, 2, 31, 33, 129, 700, 1024, 2049, 5000, 17_000};

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 80));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void readsWhatWasWritten(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomTable table = new RandomTable(seed, ROW_COUNTS[seed % ROW_COUNTS.length]);
    EncodedFile encoded = DataFileWriter.writeFile(table.schema, table.splitRows());
    MemoryFile stored = new MemoryFile(encoded);
    PageCache cache = new PageCache(new long[] {0, 300_000, 1 << 30}[seed % 3]);
    DataFile file =
        random.nextBoolean()
            ? stored.openFile(cache)
            : DataFile.openWrittenFile("test.parquet", encoded, stored, cache);

    checkRanges(table, file, random);
    int[] rows = random.ints(random.nextInt(300), 0, file.getRowCount()).toArray();
    checkRows(table, file.gatherRows(table.schema.columns(), rows, 0, rows.length), rows);
    checkFindKeys(table, file, random);
    checkPruning(table, file, random);

    assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(cache.getCapacityBytes());
    file.releaseCache();
    assertThat(cache.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void writesAndReadsDictionaryCodes(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomTable table = new RandomTable(seed, ROW_COUNTS[seed % ROW_COUNTS.length]);
    var encoder = new RowEncoder(table.schema);
    encoder.createDictionaries(0);
    List<ChangeBatch> batches =
        table.splitRows().stream()
            .map(batch -> new ChangeBatch(encoder.encodeRows(batch.rows()), batch.deletes()))
            .toList();
    DataFile file =
        new MemoryFile(DataFileWriter.writeFile(table.schema, batches))
            .openFile(new PageCache(1 << 30));
    checkRanges(table, file, random);
    checkPruning(table, file, random);

    // A file's cached translation belongs to one encoder.
    var otherEncoder = new RowEncoder(table.schema);
    otherEncoder.createDictionaries(0);
    int rowCount = file.getRowCount();
    for (RowEncoder reading : List.of(otherEncoder, encoder)) {
      int[] rows = random.ints(random.nextInt(300), 0, rowCount).toArray();
      checkRows(
          table, file.gatherRows(table.schema.columns(), reading, rows, 0, rows.length), rows);
      checkRows(
          table,
          file.createReader(table.schema.columns(), reading, rowCount, false).readRows(0, rowCount),
          IntStream.range(0, rowCount).toArray());
    }
  }

  private static void checkRanges(RandomTable table, DataFile file, SplittableRandom random) {
    int rowCount = table.rows.rowCount();
    assertThat(file.getRowCount()).isEqualTo(rowCount);
    RowReader reader = file.createReader(table.schema.columns(), rowCount, random.nextBoolean());
    for (int from = 0, to; from < rowCount; from = to) {
      to = Math.min(rowCount, from + random.nextInt(1 << random.nextInt(1, 15)));
      checkRows(table, reader.readRows(from, to), IntStream.range(from, to).toArray());
      assertThat(reader.readTombstones(from, to)).isEqualTo(table.tombstones.get(from, to));
    }
  }

  private static void checkRows(RandomTable table, RowBatch actual, int[] rows) {
    assertThat(actual.rowCount()).isEqualTo(rows.length);
    for (int column = 0; column < actual.columns().size(); column++) {
      boolean isKey = table.schema.keyIndexes().contains(column);
      for (int index = 0; index < rows.length; index++) {
        Object value = RandomTable.getBits(actual.columns().get(column), index);
        Object expected = RandomTable.getBits(table.rows.columns().get(column), rows[index]);
        if ((isKey || !table.tombstones.get(rows[index])) && !value.equals(expected)) {
          assertThat(value)
              .as("column=%s row=%d", table.schema.columns().get(column), rows[index])
              .isEqualTo(expected);
        }
      }
    }
  }

  /** Searches for a sample of a bucket's keys in a file that lacks some of them. */
  private static void checkFindKeys(RandomTable table, DataFile fullFile, SplittableRandom random) {
    int rowCount = table.rows.rowCount();
    int[] kept =
        IntStream.range(0, rowCount).filter(row -> row == 0 || random.nextInt(3) > 0).toArray();
    EncodedFile encoded =
        DataFileWriter.writeFile(
            table.schema,
            List.of(new ChangeBatch(table.rows.selectRows(kept, 0, kept.length), new BitSet())));
    checkFindKeys(table, new MemoryFile(encoded).openFile(new PageCache(100_000)), kept, random);
    checkFindKeys(table, fullFile, IntStream.range(0, rowCount).toArray(), random);
  }

  private static void checkFindKeys(
      RandomTable table, DataFile file, int[] storedRows, SplittableRandom random) {
    KeyColumn keys = table.encodeKeys(table.rows);
    long[] hashes = keys.computeHashes();
    for (int attempt = 0; attempt < 4; attempt++) {
      int bucket = table.buckets[storedRows[random.nextInt(storedRows.length)]];
      int[] slice =
          IntStream.range(0, storedRows.length)
              .filter(row -> table.buckets[storedRows[row]] == bucket)
              .toArray();
      int fromRow = slice[attempt == 0 ? random.nextInt(slice.length) : 0];
      int toRow = slice[slice.length - 1] + 1;
      int stride = 1 << (3 * attempt);
      int[] probes =
          IntStream.range(0, keys.rowCount())
              .filter(row -> table.buckets[row] == bucket && random.nextInt(stride) == 0)
              .toArray();
      int[] foundKeys = new int[probes.length];
      int[] foundRows = new int[probes.length];
      int foundCount =
          file.findKeys(
              keys, hashes, probes, 0, probes.length, fromRow, toRow, foundKeys, foundRows);
      int[] expectedKeys =
          Arrays.stream(probes)
              .filter(key -> Arrays.binarySearch(storedRows, fromRow, toRow, key) >= 0)
              .toArray();
      assertThat(Arrays.copyOf(foundKeys, foundCount)).isEqualTo(expectedKeys);
      assertThat(Arrays.stream(foundRows, 0, foundCount).map(row -> storedRows[row]).toArray())
          .isEqualTo(expectedKeys);
    }
  }

  private static void checkPruning(RandomTable table, DataFile file, SplittableRandom random) {
    int rowCount = table.rows.rowCount();
    for (int index = 0; index < table.schema.columns().size(); index++) {
      Column values = table.rows.columns().get(index);
      int[] operandRows = random.ints(20, 0, rowCount).filter(row -> !values.isNull(row)).toArray();
      for (ColumnFilter.Operator operator : ColumnFilter.Operator.values()) {
        boolean isNullTest =
            operator == ColumnFilter.Operator.IS_NULL
                || operator == ColumnFilter.Operator.IS_NOT_NULL;
        if (operandRows.length == 0 && !isNullTest) {
          continue;
        }
        int operandCount =
            isNullTest ? 0 : operator == ColumnFilter.Operator.IN ? operandRows.length : 1;
        ColumnFilter filter =
            new ColumnFilter(
                table.schema.columns().get(index),
                operator,
                Columns.selectRows(values, operandRows, 0, operandCount));
        int fromRow = random.nextInt(rowCount);
        int[] rows =
            IntStream.range(fromRow, rowCount).filter(row -> !table.tombstones.get(row)).toArray();
        BitSet prunedMatches = new BitSet();
        Arrays.stream(rows, 0, filter.filterRows(values, rows, rows.length))
            .forEach(prunedMatches::set);
        file.pruneRows(List.of(filter), fromRow, rowCount)
            .forEach(range -> prunedMatches.clear(range.fromRow(), range.toRow()));
        assertThat(prunedMatches.cardinality()).as("%s %s", filter.column(), operator).isZero();
      }
    }
  }
}
