package io.foldlake.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.foldlake.client.ArrowValues;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a scan to a file, with bounded memory. The file appears only when it is
 * complete.
 */
public final class FileExport {
  private final TableScanner scanner;
  private final long expectedRowCount;
  private final ProgressListener progress;
  private long rowCount;

  /** {@code expectedRowCount} only scales the progress. */
  public FileExport(TableScanner scanner, long expectedRowCount, ProgressListener progress) {
    this.scanner = scanner;
    this.expectedRowCount = expectedRowCount;
    this.progress = progress;
  }

  /** Creates or replaces the file, and returns the number of rows. */
  public long runExport(Path file, FileFormat format) throws IOException {
    Path partialFile =
        file.resolveSibling(
            "." + file.getFileName() + "." + ProcessHandle.current().pid() + ".partial");
    partialFile.toFile().deleteOnExit();
    try {
      switch (format) {
        case CSV -> writeCsv(partialFile);
        case JSONL -> writeJsonLines(partialFile);
        case PARQUET -> ParquetExport.writeFile(partialFile, scanner.getSchema(), this::readBatch);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    return rowCount;
  }

  private @Nullable VectorSchemaRoot readBatch() {
    progress.reportProgress(
        rowCount, Math.min(1, (double) rowCount / Math.max(1, expectedRowCount)));
    VectorSchemaRoot batch = scanner.readBatch();
    rowCount += batch == null ? 0 : batch.getRowCount();
    return batch;
  }

  private static @Nullable Object readValue(FieldVector vector, int row) {
    try {
      Object value = ArrowValues.readValue(vector, row);
      // An Instant has one year more at each end than the dates that an import reads.
      return value instanceof Instant instant
          ? instant.atOffset(ZoneOffset.UTC).toInstant()
          : value;
    } catch (DateTimeException _) {
      throw FoldlakeException.invalidArgument(
          "column=%s has value=%d seconds, whose year has more than 9 digits",
          vector.getName(), ((TimeStampVector) vector).get(row));
    }
  }

  private void writeCsv(Path file) throws IOException {
    // Readers can split on other separators than the comma, and trim unquoted values.
    de.siegmar.fastcsv.writer.QuoteStrategy quoting =
        new de.siegmar.fastcsv.writer.QuoteStrategy() {
          @Override
          public boolean quoteEmpty(int lineNumber, int fieldIndex) {
            return true;
          }

          @Override
          public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
            return value.strip().length() < value.length()
                || value.indexOf(';') >= 0
                || value.indexOf('\t') >= 0
                || value.indexOf('|') >= 0;
          }
        };
    try (CsvWriter csv =
        CsvWriter.builder().quoteStrategy(quoting).lineDelimiter(LineDelimiter.LF).build(file)) {
      csv.writeRecord(
          scanner.getSchema().getFields().stream()
              .map(field -> SpreadsheetText.escapeText(field.getName()))
              .toList());
      @Nullable String[] values = new String[scanner.getSchema().getFields().size()];
      for (VectorSchemaRoot batch = readBatch(); batch != null; batch = readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          for (int column = 0; column < values.length; column++) {
            Object value = readValue(batch.getVector(column), row);
            String text = value == null ? null : String.valueOf(ArrowValues.convertToJson(value));
            values[column] =
                text == null || (value instanceof Number && !text.equals("-Infinity"))
                    ? text
                    : SpreadsheetText.escapeText(text);
          }
          csv.writeRecord(values);
        }
      }
    }
  }

  private void writeJsonLines(Path file) throws IOException {
    try (JsonGenerator json =
        new ObjectMapper()
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .createGenerator(Files.newOutputStream(file))) {
      json.setRootValueSeparator(null);
      for (VectorSchemaRoot batch = readBatch(); batch != null; batch = readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          json.writeStartObject();
          for (FieldVector vector : batch.getFieldVectors()) {
            json.writeObjectField(
                vector.getName(), ArrowValues.convertToJson(readValue(vector, row)));
          }
          json.writeEndObject();
          json.writeRaw('\n');
        }
      }
    }
  }
}
