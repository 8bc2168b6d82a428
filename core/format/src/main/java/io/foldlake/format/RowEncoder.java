package io.foldlake.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the string and binary columns of a schema, except its key, the codes of one dictionary
 * each. The values of the rows never change. Thread-safe. See journal/dictionary-codes.md.
 */
public final class RowEncoder {
  /** Leaves every column as it is. */
  public static final RowEncoder NONE = new RowEncoder(List.of(), List.of());

  /**
   * A column whose dictionary is full gets a new one after this many rows, so at most one value in
   * 64 is inserted in vain.
   */
  static final long RETRY_ROW_COUNT = 64L * DictionaryEncoder.MAX_ENTRY_COUNT;

  private final int[] columnIndexes;
  private final AtomicReferenceArray<@Nullable DictionaryEncoder> encoders;

  /** For each of {@link #columnIndexes} without an encoder, the row count at which it gets one. */
  private final long[] retryRowCounts;

  private long rowCount;

  public RowEncoder(TableSchema schema) {
    this(schema.columns(), schema.keyIndexes());
  }

  private RowEncoder(List<ColumnDefinition> columns, List<Integer> keyIndexes) {
    columnIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> !keyIndexes.contains(index))
            .filter(index -> isVariableLength(columns.get(index).type().kind()))
            .toArray();
    encoders = new AtomicReferenceArray<>(columns.size());
    retryRowCounts = new long[columns.size()];
  }

  private static boolean isVariableLength(ColumnType.Kind kind) {
    return kind == ColumnType.Kind.STRING || kind == ColumnType.Kind.BINARY;
  }

  /** Creates the dictionaries that are due, before {@code incomingRowCount} new rows. */
  public synchronized void createDictionaries(long incomingRowCount) {
    for (int index : columnIndexes) {
      if (encoders.get(index) == null && rowCount >= retryRowCounts[index]) {
        encoders.set(index, new DictionaryEncoder());
      }
    }
    rowCount += incomingRowCount;
  }

  /**
   * Drops the dictionaries that are full, and the largest ones beyond {@code maxBytes}. Returns the
   * size of the others.
   */
  public synchronized long dropDictionaries(long maxBytes) {
    record Candidate(int index, long sizeBytes, boolean isFull) {}
    List<Candidate> candidates = new ArrayList<>();
    for (int index : columnIndexes) {
      DictionaryEncoder encoder = encoders.get(index);
      if (encoder != null) {
        candidates.add(new Candidate(index, encoder.getSizeBytes(), encoder.isFull()));
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::sizeBytes));
    long sizeBytes = 0;
    for (Candidate candidate : candidates) {
      if (candidate.isFull() || sizeBytes + candidate.sizeBytes() > maxBytes) {
        encoders.set(candidate.index(), null);
        retryRowCounts[candidate.index()] = rowCount + RETRY_ROW_COUNT;
      } else {
        sizeBytes += candidate.sizeBytes();
      }
    }
    return sizeBytes;
  }

  /** Returns the encoder of a column of the schema, if it has one that is not full. */
  public @Nullable DictionaryEncoder findEncoder(int columnIndex) {
    DictionaryEncoder encoder = columnIndex < encoders.length() ? encoders.get(columnIndex) : null;
    return encoder == null || encoder.isFull() ? null : encoder;
  }

  /** Returns {@code rows}, which have the columns of the schema, with codes where possible. */
  public RowBatch encodeRows(RowBatch rows) {
    List<Column> columns = null;
    for (int index : columnIndexes) {
      DictionaryEncoder encoder = findEncoder(index);
      BytesColumn column = (BytesColumn) rows.columns().get(index);
      DictionaryCodes oldCodes = column.codes();
      if (encoder == null
          || (oldCodes != null && oldCodes.dictionary().equals(encoder.getDictionary()))) {
        continue;
      }
      char[] codes = encoder.encodeValues(column);
      if (codes != null) {
        columns = columns == null ? new ArrayList<>(rows.columns()) : columns;
        columns.set(index, new BytesColumn(encoder.getDictionary(), codes, column.validity()));
      }
    }
    return columns == null ? rows : new RowBatch(rows.rowCount(), List.copyOf(columns));
  }
}
