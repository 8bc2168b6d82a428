package io.foldlake.format;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Loops that copy the rows of columns. */
public final class Columns {
  private static final int PREFETCH_ROW_COUNT = 256;

  private Columns() {}

  /** Returns a column of {@code rowCount} nulls. */
  public static Column createNulls(ColumnType type, int rowCount) {
    long[] validity = Bitmaps.allocateBits(rowCount);
    return type.isStoredAsLong()
        ? new LongColumn(rowCount, new long[rowCount], validity)
        : new BytesColumn(rowCount, new int[rowCount + 1], new byte[0], validity);
  }

  /** Returns the rows {@code rowIndexes[from, to)}. */
  public static Column selectRows(Column column, int[] rowIndexes, int from, int to) {
    int rowCount = to - from;
    long[] sourceValidity = column.validity();
    long[] validity = null;
    if (sourceValidity != null) {
      validity = Bitmaps.allocateBits(rowCount);
      for (int row = 0; row < rowCount; row++) {
        validity[row >>> 6] |= Bitmaps.getBit(sourceValidity, rowIndexes[from + row]) << row;
      }
      validity = Bitmaps.normalizeValidity(validity, rowCount);
    }
    DictionaryCodes codes = column.codes();
    if (codes != null) {
      return new BytesColumn(codes.dictionary(), codes.selectCodes(rowIndexes, from, to), validity);
    }
    return switch (column) {
      case LongColumn longs ->
          new LongColumn(rowCount, selectValues(longs.values(), rowIndexes, from, to), validity);
      case BytesColumn bytes -> selectBytes(bytes, rowIndexes, from, rowCount, validity);
    };
  }

  static long[] selectValues(long[] source, int[] rowIndexes, int from, int to) {
    long[] values = new long[to - from];
    for (int row = 0; row < values.length; row++) {
      values[row] = source[rowIndexes[from + row]];
    }
    return values;
  }

  private static BytesColumn selectBytes(
      BytesColumn column, int[] rowIndexes, int from, int rowCount, long @Nullable [] validity) {
    int[] sourceOffsets = column.offsets();
    int[] starts = new int[rowCount];
    int[] offsets = new int[rowCount + 1];
    long sizeBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      int sourceRow = rowIndexes[from + row];
      starts[row] = sourceOffsets[sourceRow];
      sizeBytes += sourceOffsets[sourceRow + 1] - sourceOffsets[sourceRow];
      offsets[row + 1] = (int) sizeBytes;
    }
    byte[] data = Bytes.allocatePadded(sizeBytes);
    for (int first = 0; first < rowCount; first += PREFETCH_ROW_COUNT) {
      int end = Math.min(rowCount, first + PREFETCH_ROW_COUNT);
      data[offsets[first]] = prefetchValues(column.data(), starts, first, end);
      copyValues(column.data(), starts, offsets, data, first, end);
    }
    return new BytesColumn(rowCount, offsets, data, validity);
  }

  /**
   * Loads the values at {@code starts[from, to)} in a loop that is short enough for the processor
   * to overlap its cache misses. The caller stores the result in a byte that is overwritten or
   * padding, which keeps the compiler from removing the loads.
   */
  static byte prefetchValues(byte[] source, int[] starts, int from, int to) {
    int sum = 0;
    for (int index = from; index < to; index++) {
      int start = starts[index];
      if (start < source.length - Bytes.PADDING_BYTES) {
        sum += source[start] + source[start + Bytes.PADDING_BYTES];
      }
    }
    return (byte) sum;
  }

  private static void copyValues(
      byte[] source, int[] starts, int[] offsets, byte[] data, int from, int to) {
    for (int row = from; row < to; row++) {
      Bytes.copyValue(source, starts[row], data, offsets[row], offsets[row + 1] - offsets[row]);
    }
  }

  /** Returns the rows {@code [from, to)}. */
  public static Column sliceRows(Column column, int from, int to) {
    Objects.checkFromToIndex(from, to, column.rowCount());
    int rowCount = to - from;
    long[] validity = null;
    if (column.validity() != null) {
      validity = Bitmaps.allocateBits(rowCount);
      Bitmaps.copyBits(column.validity(), from, validity, 0, rowCount);
      validity = Bitmaps.normalizeValidity(validity, rowCount);
    }
    if (column instanceof LongColumn longs) {
      return new LongColumn(rowCount, Arrays.copyOfRange(longs.values(), from, to), validity);
    }
    BytesColumn bytes = (BytesColumn) column;
    DictionaryCodes codes = bytes.codes();
    if (codes != null) {
      return new BytesColumn(
          codes.dictionary(), Arrays.copyOfRange(codes.values(), from, to), validity);
    }
    int[] sourceOffsets = bytes.offsets();
    int start = sourceOffsets[from];
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row <= rowCount; row++) {
      offsets[row] = sourceOffsets[from + row] - start;
    }
    return new BytesColumn(
        rowCount, offsets, Arrays.copyOfRange(bytes.data(), start, sourceOffsets[to]), validity);
  }

  /**
   * Returns a column whose row {@code i} is row {@code rowIndexes[i]} of {@code
   * sources[sourceIndexes[i]]}.
   */
  public static Column gatherRows(
      Column[] sources, int[] sourceIndexes, int[] rowIndexes, int rowCount) {
    return gatherRows(sources, sourceIndexes, rowIndexes, rowCount, null);
  }

  /** Also uses the {@code plan} of these arguments, if there is one. */
  static Column gatherRows(
      Column[] sources,
      int[] sourceIndexes,
      int[] rowIndexes,
      int rowCount,
      @Nullable GatherPlan plan) {
    if (sources.length == 1) {
      return selectRows(sources[0], rowIndexes, 0, rowCount);
    }
    long[] validity = null;
    if (hasNulls(sources)) {
      long[][] sourceValidities = new long[sources.length][];
      for (int index = 0; index < sources.length; index++) {
        sourceValidities[index] = sources[index].validity();
      }
      validity = Bitmaps.allocateBits(rowCount);
      for (int row = 0; row < rowCount; row++) {
        validity[row >>> 6] |=
            Bitmaps.getBit(sourceValidities[sourceIndexes[row]], rowIndexes[row]) << row;
      }
      validity = Bitmaps.normalizeValidity(validity, rowCount);
    }
    StringDictionary dictionary = DictionaryCodes.findCommonDictionary(sources);
    if (dictionary != null) {
      return new BytesColumn(
          dictionary,
          DictionaryCodes.gatherCodes(sources, sourceIndexes, rowIndexes, rowCount),
          validity);
    }
    if (hasCodes(sources)) {
      return gatherEntries(sources, sourceIndexes, rowIndexes, rowCount, validity);
    }
    if (plan != null) {
      return plan.gatherColumn(sources, validity);
    }
    return sources[0] instanceof LongColumn
        ? gatherLongs(sources, sourceIndexes, rowIndexes, rowCount, validity)
        : gatherBytes(sources, sourceIndexes, rowIndexes, rowCount, validity);
  }

  private static LongColumn gatherLongs(
      Column[] sources,
      int[] sourceIndexes,
      int[] rowIndexes,
      int rowCount,
      long @Nullable [] validity) {
    long[][] sourceValues = new long[sources.length][];
    for (int index = 0; index < sources.length; index++) {
      sourceValues[index] = ((LongColumn) sources[index]).values();
    }
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = sourceValues[sourceIndexes[row]][rowIndexes[row]];
    }
    return new LongColumn(rowCount, values, validity);
  }

  /**
   * Takes the values of sources with codes from their dictionaries, without decoding other rows.
   */
  private static BytesColumn gatherEntries(
      Column[] sources,
      int[] sourceIndexes,
      int[] rowIndexes,
      int rowCount,
      long @Nullable [] validity) {
    Column[] plainSources = sources.clone();
    for (int index = 0; index < sources.length; index++) {
      DictionaryCodes codes = sources[index].codes();
      if (codes != null) {
        plainSources[index] = codes.dictionary().getEntries();
      }
    }
    char[][] sourceCodes = DictionaryCodes.collectCodes(sources);
    int[] plainRows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      char[] codes = sourceCodes[sourceIndexes[row]];
      plainRows[row] = codes == null ? rowIndexes[row] : codes[rowIndexes[row]];
    }
    return gatherBytes(plainSources, sourceIndexes, plainRows, rowCount, validity);
  }

  private static BytesColumn gatherBytes(
      Column[] sources,
      int[] sourceIndexes,
      int[] rowIndexes,
      int rowCount,
      long @Nullable [] validity) {
    int[][] sourceOffsets = new int[sources.length][];
    byte[][] sourceData = new byte[sources.length][];
    for (int index = 0; index < sources.length; index++) {
      sourceOffsets[index] = ((BytesColumn) sources[index]).offsets();
      sourceData[index] = ((BytesColumn) sources[index]).data();
    }
    int[] offsets = new int[rowCount + 1];
    int[] starts = new int[rowCount];
    byte[] data =
        Bytes.allocatePadded(
            locateValues(sourceOffsets, sourceIndexes, rowIndexes, starts, offsets));
    for (int from = 0; from < rowCount; from += PREFETCH_ROW_COUNT) {
      int to = Math.min(rowCount, from + PREFETCH_ROW_COUNT);
      // The byte is overwritten or padding; storing it keeps the compiler from removing the loads.
      data[offsets[from]] = prefetchValues(sourceData, sourceIndexes, starts, from, to);
      copyValues(sourceData, sourceIndexes, starts, offsets, data, from, to);
    }
    return new BytesColumn(rowCount, offsets, data, validity);
  }

  /** Stores where each value starts in its source and in the result, and returns their size. */
  private static long locateValues(
      int[][] sourceOffsets, int[] sourceIndexes, int[] rowIndexes, int[] starts, int[] offsets) {
    long sizeBytes = 0;
    for (int row = 0; row < starts.length; row++) {
      int[] source = sourceOffsets[sourceIndexes[row]];
      int start = source[rowIndexes[row]];
      sizeBytes += source[rowIndexes[row] + 1] - start;
      starts[row] = start;
      offsets[row + 1] = (int) sizeBytes;
    }
    return sizeBytes;
  }

  private static byte prefetchValues(
      byte[][] sourceData, int[] sourceIndexes, int[] starts, int from, int to) {
    int sum = 0;
    for (int row = from; row < to; row++) {
      byte[] source = sourceData[sourceIndexes[row]];
      int start = starts[row];
      if (start < source.length - Bytes.PADDING_BYTES) {
        sum += source[start] + source[start + Bytes.PADDING_BYTES];
      }
    }
    return (byte) sum;
  }

  static void copyValues(
      byte[][] sourceData,
      int[] sourceIndexes,
      int[] starts,
      int[] offsets,
      byte[] data,
      int from,
      int to) {
    for (int row = from; row < to; row++) {
      Bytes.copyValue(
          sourceData[sourceIndexes[row]],
          starts[row],
          data,
          offsets[row],
          offsets[row + 1] - offsets[row]);
    }
  }

  /** Returns the rows of one or more columns, in order. */
  public static Column concatenateColumns(Column[] sources) {
    if (sources.length == 1) {
      return sources[0];
    }
    int rowCount = 0;
    for (Column source : sources) {
      rowCount += source.rowCount();
    }
    long[] validity = concatenateValidity(sources, rowCount);
    if (sources[0] instanceof LongColumn) {
      long[] values = new long[rowCount];
      concatenateValues(sources, values);
      return new LongColumn(rowCount, values, validity);
    }
    StringDictionary dictionary = DictionaryCodes.findCommonDictionary(sources);
    if (dictionary != null) {
      return new BytesColumn(
          dictionary, DictionaryCodes.concatenateCodes(sources, rowCount), validity);
    }
    int[] offsets = new int[rowCount + 1];
    byte[] data = Bytes.allocatePadded(sumLengths(sources));
    int firstRow = 0;
    for (Column source : sources) {
      BytesColumn bytes = (BytesColumn) source;
      int[] sourceOffsets = bytes.offsets();
      int start = offsets[firstRow];
      for (int row = 1; row <= bytes.rowCount(); row++) {
        offsets[firstRow + row] = start + sourceOffsets[row];
      }
      System.arraycopy(bytes.data(), 0, data, start, sourceOffsets[bytes.rowCount()]);
      firstRow += bytes.rowCount();
    }
    return new BytesColumn(rowCount, offsets, data, validity);
  }

  /** Returns the size of all values of {@link BytesColumn}s. */
  public static long sumLengths(Column[] sources) {
    long sizeBytes = 0;
    for (Column source : sources) {
      sizeBytes += ((BytesColumn) source).sumLengths(0, source.rowCount());
    }
    return sizeBytes;
  }

  /** Copies the values of {@link LongColumn}s, in order, into {@code values}. */
  public static void concatenateValues(Column[] sources, long[] values) {
    int firstRow = 0;
    for (Column source : sources) {
      System.arraycopy(((LongColumn) source).values(), 0, values, firstRow, source.rowCount());
      firstRow += source.rowCount();
    }
  }

  /** Returns the validity of the {@code rowCount} rows of all {@code sources}. */
  public static long @Nullable [] concatenateValidity(Column[] sources, int rowCount) {
    if (!hasNulls(sources)) {
      return null;
    }
    long[] validity = Bitmaps.allocateBits(rowCount);
    int firstRow = 0;
    for (Column source : sources) {
      Bitmaps.copyBits(source.validity(), 0, validity, firstRow, source.rowCount());
      firstRow += source.rowCount();
    }
    return Bitmaps.normalizeValidity(validity, rowCount);
  }

  private static boolean hasCodes(Column[] sources) {
    for (Column source : sources) {
      if (source.codes() != null) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasNulls(Column[] sources) {
    for (Column source : sources) {
      if (source.validity() != null) {
        return true;
      }
    }
    return false;
  }
}
