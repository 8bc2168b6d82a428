package io.foldlake.transfer;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads delimited text. The header is the first row that names the key columns, which also
 * identifies the delimiter and skips titles. An empty field is null unless it is quoted.
 */
final class CsvSource implements TextSource {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_ROW_COUNT = 20;
  private static final int MAX_FIELD_CHARACTERS = 48 << 20;

  private final TextFile file;
  private final char delimiter;
  private final Iterator<TextRecord> records;
  private final RecordBuilder builder = new RecordBuilder();
  private final TextRecord.Builder namedValues = new TextRecord.Builder();
  private List<String> columnNames = List.of();
  private int[] fieldIndexes = {};
  private int fieldCount;

  private static final class RecordBuilder extends AbstractBaseCsvCallbackHandler<TextRecord> {
    private final TextRecord.Builder values = new TextRecord.Builder();
    private long lineNumber = 1;

    @Override
    protected void handleBegin(long startingLineNumber) {
      lineNumber = startingLineNumber;
    }

    @Override
    protected void handleField(
        int fieldIndex, char[] buffer, int offset, int length, boolean isQuoted) {
      if (length == 0 && !isQuoted) {
        values.addValue(null);
      } else if (length > 0 && buffer[offset] == '\'') {
        values.addValue(SpreadsheetText.unescapeText(new String(buffer, offset, length)));
      } else {
        values.addValue(buffer, offset, length);
      }
    }

    @Override
    protected TextRecord buildRecord() {
      return values.buildRecord(lineNumber);
    }
  }

  private CsvSource(ImportOptions options, char delimiter) throws IOException {
    this.delimiter = delimiter;
    file = new TextFile(options);
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .maxBufferSize(MAX_FIELD_CHARACTERS)
            .build(builder, new UnclosedQuoteGuard(file.getReader()))
            .iterator();
  }

  static CsvSource openSource(ImportOptions options, List<String> keyNames) throws IOException {
    CsvSource best = null;
    for (char delimiter : DELIMITERS) {
      CsvSource source = new CsvSource(options, delimiter);
      boolean isBetter =
          source.readHeader(keyNames)
              && (best == null || source.columnNames.size() > best.columnNames.size());
      CsvSource discarded = isBetter ? best : source;
      best = isBetter ? source : best;
      if (discarded != null) {
        discarded.close();
      }
    }
    if (best == null) {
      throw FoldlakeException.invalidArgument(
          "none of the first %d rows of file=%s is a header with the key columns=%s",
          MAX_HEADER_ROW_COUNT, options.file(), keyNames);
    }
    return best;
  }

  private boolean readHeader(List<String> keyNames) throws IOException {
    for (int rowCount = 0; rowCount < MAX_HEADER_ROW_COUNT; rowCount++) {
      TextRecord record;
      try {
        record = readFields();
      } catch (CsvParseException e) {
        // Quotes are malformed under a wrong delimiter.
        return false;
      }
      if (record == null) {
        return false;
      }
      fieldIndexes =
          IntStream.range(0, record.getValueCount())
              .filter(index -> !isBlank(record.getValue(index)))
              .toArray();
      columnNames =
          Arrays.stream(fieldIndexes)
              .mapToObj(index -> requireNonNull(record.getValue(index)).strip())
              .toList();
      fieldCount = record.getValueCount();
      if (keyNames.stream().allMatch(name -> ColumnNames.findName(name, columnNames).isPresent())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public @Nullable TextRecord readRecord() throws IOException {
    TextRecord record;
    try {
      record = readFields();
    } catch (CsvParseException e) {
      throw FoldlakeException.invalidArgument(
          "line=%d is not valid CSV: %s",
          builder.lineNumber, Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }
    return record == null
            || (record.getValueCount() == fieldCount && fieldIndexes.length == fieldCount)
        ? record
        : selectNamedFields(record);
  }

  /** Drops the fields without a header, which must be empty. */
  private TextRecord selectNamedFields(TextRecord record) {
    if (record.getValueCount() <= fieldIndexes[fieldIndexes.length - 1]) {
      throw FoldlakeException.invalidArgument(
          "line=%d has %d fields and ends before column=%s",
          record.getLineNumber(), record.getValueCount(), columnNames.getLast());
    }
    for (int index = 0; index < record.getValueCount(); index++) {
      if (!isBlank(record.getValue(index)) && Arrays.binarySearch(fieldIndexes, index) < 0) {
        throw FoldlakeException.invalidArgument(
            "line=%d has a value in field=%d, which has no header; quote values that contain '%s'",
            record.getLineNumber(), index + 1, delimiter);
      }
    }
    for (int index : fieldIndexes) {
      namedValues.addValue(record.getValue(index));
    }
    return namedValues.buildRecord(record.getLineNumber());
  }

  /** Returns the next row that is not blank. */
  private @Nullable TextRecord readFields() throws IOException {
    try {
      while (records.hasNext()) {
        TextRecord record = records.next();
        if (UnclosedQuoteGuard.isInsideField(record)) {
          throw new CsvParseException("a quote is never closed");
        }
        if (!UnclosedQuoteGuard.isEndRecord(record) && !isBlankRow(record)) {
          return record;
        }
      }
      return null;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw file.createEncodingError(builder.lineNumber);
      }
      throw e;
    }
  }

  /** A lone quoted field is a row of a table with one column, even if it is empty. */
  private boolean isBlankRow(TextRecord record) {
    return record.getText().isBlank()
        && !(fieldCount == 1
            && IntStream.range(0, record.getValueCount())
                .anyMatch(index -> "".equals(record.getValue(index))));
  }

  private static boolean isBlank(@Nullable String value) {
    return value == null || value.isBlank();
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public double getFraction() {
    return file.getFraction();
  }

  @Override
  public boolean hasStringValues(int columnIndex) {
    return false;
  }

  @Override
  public boolean canGroupDigitsByDot() {
    return delimiter == ';';
  }

  @Override
  public void close() throws IOException {
    file.getReader().close();
  }
}
