package io.foldlake.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import de.siegmar.fastcsv.writer.CsvWriter;
import io.foldlake.client.ArrowValues;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.commit.ProgressListener;
import io.foldlake.transfer.csv.CsvExportFormat;
import io.foldlake.transfer.csv.CsvText;
import io.foldlake.transfer.csv.SpreadsheetText;
import io.foldlake.transfer.options.FileFormat;
import io.foldlake.transfer.parquet.ParquetExport;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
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
    List<String> names = scanner.getSchema().getFields().stream().map(Field::getName).toList();
    List<@Nullable String> header = new ArrayList<>();
    names.forEach(name -> header.add(SpreadsheetText.escapeText(name)));
    boolean hasEscapes = !header.equals(names);
    boolean isHeaderAmbiguous =
        CsvExportFormat.findEscapedFields(CsvExportFormat.formatHeader(header, true), header)
            == CsvExportFormat.EscapedFields.UNQUOTED;
    boolean omitsLineEnding = false;
    boolean hasLineBreaks = false;
    try (CsvWriter csv = CsvExportFormat.createWriter(Files.newBufferedWriter(file))) {
      csv.writeRecord(header);
      @Nullable String[] values = new String[scanner.getSchema().getFields().size()];
      for (VectorSchemaRoot batch = readBatch(); batch != null; batch = readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          for (int column = 0; column < values.length; column++) {
            Object value = readValue(batch.getVector(column), row);
            String text = value == null ? null : ArrowValues.formatValue(value);
            values[column] = text == null ? null : CsvText.escapeValue(value, text);
            hasLineBreaks = hasLineBreaks || (text != null && CsvExportFormat.hasLineBreak(text));
            if (text != null && !text.equals(values[column])) {
              hasEscapes = true;
              omitsLineEnding |= isHeaderAmbiguous && CsvExportFormat.needsQuotes("'" + text);
            }
          }
          csv.writeRecord(values);
        }
      }
    }
    if (hasEscapes || hasLineBreaks) {
      markHeader(file, header);
    }
    // An empty last line is a null, which needs its line ending.
    if (omitsLineEnding && !CsvExportFormat.hasSuffix(file, "\n\n")) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(channel.size() - 1);
      }
    }
  }

  private static void markHeader(Path file, List<@Nullable String> header) throws IOException {
    Path markedFile = file.resolveSibling(file.getFileName() + ".marked");
    markedFile.toFile().deleteOnExit();
    try {
      try (InputStream input = Files.newInputStream(file);
          OutputStream output = Files.newOutputStream(markedFile)) {
        input.skipNBytes(CsvExportFormat.formatHeader(header, false).getBytes(UTF_8).length);
        output.write(CsvExportFormat.formatHeader(header, true).getBytes(UTF_8));
        input.transferTo(output);
      }
      Files.move(markedFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(markedFile);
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
