package io.foldlake.transfer.parquet;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.commit.ColumnNames;
import io.foldlake.transfer.commit.ImportCommits;
import io.foldlake.transfer.commit.ProgressListener;
import io.foldlake.transfer.value.Timestamps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.commons.io.function.IOFunction;

/** Reads a user's Parquet file as Arrow batches. Malformed content is INVALID_ARGUMENT. */
public final class ParquetSource {
  private static final int MAX_BATCH_ROW_COUNT = 16_384;
  private static final long MAX_BATCH_BYTES = 16 << 20;
  private static final Pattern UNNAMED_INDEX = Pattern.compile("__index_level_\\d+__");

  private final ParquetFileReader file;
  private final List<ParquetField> columns = new ArrayList<>();

  private ParquetSource(ParquetFileReader file) {
    this.file = file;
    List<SchemaElement> leaves =
        file.getFileMetaData().schema().stream()
            .skip(1)
            .filter(element -> !element.isGroup())
            .toList();
    for (ColumnSchema column : file.getFileSchema().getColumns()) {
      SchemaElement element = leaves.get(column.columnIndex());
      // The library drops an invalid annotation, so a decimal would be read without its scale.
      if (column.logicalType() == null
          && (element.logicalType() != null || element.convertedType() != null)) {
        throw FoldlakeException.invalidArgument(
            "column=%s has a logical type that is not valid for physical_type=%s",
            column.name(), column.type());
      }
    }
    for (SchemaNode node : file.getFileSchema().getRootNode().children()) {
      ParquetField column = ParquetField.convertNode(node);
      if (!UNNAMED_INDEX.matcher(node.name()).matches()) {
        columns.add(column);
      } else if (!(column.inferField(ParquetColumn::getColumnType).getType()
          instanceof ArrowType.Int)) {
        throw FoldlakeException.invalidArgument(
            "column=%s is an unnamed pandas index that holds more than row numbers; name it, or write the file with index=False",
            node.name());
      }
    }
  }

  /** Opens the file for the duration of {@code action}. */
  public static <T> T readFile(Path path, IOFunction<ParquetSource, T> action) throws IOException {
    try (ParquetFileReader file = ParquetFileReader.open(InputFile.of(path))) {
      return action.apply(new ParquetSource(file));
    } catch (ParquetReadException | UnsupportedOperationException e) {
      throw FoldlakeException.invalidArgument(
          "cannot read file=%s as Parquet: %s", path, e.getMessage());
    }
  }

  /** Returns the columns of a new table. */
  public Schema inferSchema() throws IOException {
    Set<ColumnSchema> preciseColumns = new HashSet<>();
    for (ColumnSchema column : file.getFileSchema().getColumns()) {
      if (column.type() == PhysicalType.INT96 && hasNanoseconds(column)) {
        preciseColumns.add(column);
      }
    }
    Function<ColumnSchema, ArrowType> inferType =
        column ->
            preciseColumns.contains(column)
                ? new ArrowType.Timestamp(TimeUnit.NANOSECOND, null)
                : ParquetColumn.getColumnType(column);
    return new Schema(columns.stream().map(column -> column.inferField(inferType)).toList());
  }

  private boolean hasNanoseconds(ColumnSchema int96Column) throws IOException {
    try (ColumnReader reader = file.columnReader(int96Column.columnIndex())) {
      while (reader.nextBatch()) {
        BinaryValues values = reader.getBinaryValues();
        for (int row = 0; row < values.size(); row++) {
          if (values.length(row) > 0
              && ParquetColumn.decodeInt96(values.getBinary(row)).get(ChronoField.NANO_OF_SECOND)
                      % 1000
                  != 0) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Commits all rows, and returns their number. */
  public long importRows(
      Schema tableSchema,
      BufferAllocator allocator,
      ImportCommits commits,
      ProgressListener progress)
      throws IOException {
    List<String> names =
        ColumnNames.matchNames(
            columns.stream().map(ParquetField::getName).toList(),
            tableSchema.getFields().stream().map(Field::getName).toList());
    LegacyCalendar calendar = LegacyCalendar.parseFooter(file.getFileMetaData().keyValueMetadata());
    List<Field> fields = new ArrayList<>();
    for (String name : names) {
      Field tableField =
          name.equals(ColumnNames.OPERATION_COLUMN)
              ? Field.nullable(name, ArrowType.Utf8.INSTANCE)
              : tableSchema.findField(name);
      fields.add(columns.get(fields.size()).bindField(tableField, calendar, this::checkTimeZone));
    }
    long rowCount = 0;
    try (ColumnReaders readers =
        file.buildColumnReaders(ColumnProjection.all()).batchSize(chooseBatchRowCount()).build()) {
      while (readers.nextBatch()) {
        for (int from = 0, to; from < readers.getRecordCount(); from = to) {
          to = findBatchEnd(readers, from);
          try (VectorSchemaRoot batch = VectorSchemaRoot.create(new Schema(fields), allocator)) {
            for (int index = 0; index < columns.size(); index++) {
              columns.get(index).copyRows(readers, from, to, rowCount, batch.getVector(index));
            }
            batch.setRowCount(to - from);
            commits.commitBatch(batch, rowCount + to);
          }
        }
        rowCount += readers.getRecordCount();
        progress.reportProgress(
            commits.getRowCount(), (double) rowCount / file.getFileMetaData().numRows());
      }
    }
    return rowCount;
  }

  /** DuckDB writes no time zone for nanoseconds that an earlier release exported as UTC. */
  private void checkTimeZone(ColumnSchema column, ArrowType tableType) {
    if (String.valueOf(file.getFileMetaData().createdBy()).startsWith("DuckDB")
        && LogicalType.timestamp(false, LogicalType.TimeUnit.NANOS).equals(column.logicalType())
        && Timestamps.hasLocalOffset(tableType)) {
      throw FoldlakeException.invalidArgument(
          "column=%s has nanoseconds without a time zone that DuckDB or an earlier release wrote, which can be UTC"
              + " or local to type=%s; write it with a time zone, or import it into a column with tz=UTC",
          column.name(), tableType);
    }
  }

  /** Limits the decoded size of a batch of the widest row group. */
  private int chooseBatchRowCount() {
    long rowBytes = (long) Long.BYTES * file.getFileSchema().getColumnCount();
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      long groupBytes = 0;
      for (ColumnChunk chunk : group.columns()) {
        // A dictionary or a run encodes any number of values in a few bytes.
        groupBytes +=
            Math.max(
                chunk.metaData().totalUncompressedSize(),
                Long.BYTES * chunk.metaData().numValues());
      }
      rowBytes = Math.max(rowBytes, groupBytes / Math.max(1, group.numRows()));
    }
    return Math.clamp(MAX_BATCH_BYTES / rowBytes, 1, MAX_BATCH_ROW_COUNT);
  }

  /** Limits the size of a commit, in which each use of a dictionary entry is a copy. */
  private int findBatchEnd(ColumnReaders readers, int from) {
    BinaryValues[] binaryColumns =
        file.getFileSchema().getColumns().stream()
            .filter(column ->
                column.type() == PhysicalType.BYTE_ARRAY && column.maxRepetitionLevel() == 0)
            .map(column -> readers.getColumnReader(column.columnIndex()).getBinaryValues())
            .toArray(BinaryValues[]::new);
    int end = from;
    for (long sizeBytes = 0; end < readers.getRecordCount() && sizeBytes < MAX_BATCH_BYTES; end++) {
      for (BinaryValues values : binaryColumns) {
        sizeBytes += values.length(end);
      }
    }
    return end;
  }
}
