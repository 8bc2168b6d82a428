package io.foldlake.transfer.parquet;

import dev.hardwood.OutputFile;
import dev.hardwood.Validity;
import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UuidVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Writes Arrow batches of a table's types as a Parquet file. */
public final class ParquetExport {
  private static final long ROW_GROUP_BYTES = 64 << 20;

  private ParquetExport() {}

  /** {@code batches} returns null at the end. */
  public static void writeFile(
      Path file, Schema schema, Supplier<@Nullable VectorSchemaRoot> batches) throws IOException {
    List<SchemaElement> elements = new ArrayList<>();
    elements.add(createGroup("schema", RepetitionType.REQUIRED, schema.getFields().size(), null));
    schema
        .getFields()
        .forEach(field -> addElements(field.getName(), field, RepetitionType.OPTIONAL, elements));
    FileSchema fileSchema = FileSchema.fromSchemaElements(elements);
    checkGroupPaths(fileSchema.getRootNode(), "", new HashSet<>());
    WriterConfig settings =
        WriterConfig.builder()
            .compression(Compression.zstd())
            .rowGroupBufferTargetBytes(ROW_GROUP_BYTES)
            .build();
    // The library writes to this file first, and an interruption would leave it behind.
    file.resolveSibling(file.getFileName() + ".hardwood-tmp").toFile().deleteOnExit();
    try (var writer = ParquetFileWriter.create(OutputFile.of(file), fileSchema, settings)) {
      for (VectorSchemaRoot batch; (batch = batches.get()) != null; ) {
        VectorSchemaRoot rows = batch;
        writer
            .columnWriter()
            .writeBatch(target -> {
              List<SchemaNode> columns = fileSchema.getRootNode().children();
              for (int index = 0; index < columns.size(); index++) {
                copyTree(
                    rows.getVector(index), columns.get(index), columns.get(index).name(), target);
              }
            });
      }
    }
  }

  /** The library addresses a list, map or struct by its path. Throws INVALID_ARGUMENT. */
  private static void checkGroupPaths(
      SchemaNode.GroupNode parent, String prefix, Set<String> paths) {
    for (SchemaNode child : parent.children()) {
      if (child instanceof SchemaNode.GroupNode group) {
        String path = prefix + group.name();
        if (!paths.add(path)) {
          throw FoldlakeException.invalidArgument(
              "two nested columns or fields have path=%s, which the Parquet export cannot tell apart; rename one of the columns",
              path);
        }
        checkGroupPaths(group, path + ".", paths);
      }
    }
  }

  private static void addElements(
      String name, Field field, RepetitionType repetition, List<SchemaElement> elements) {
    List<Field> children = field.getChildren();
    switch (field.getType()) {
      case ArrowType.Struct _ -> {
        elements.add(createGroup(name, repetition, children.size(), null));
        children.forEach(
            child -> addElements(child.getName(), child, RepetitionType.OPTIONAL, elements));
      }
      case ArrowType.List _ -> {
        elements.add(createGroup(name, repetition, 1, ConvertedType.LIST));
        elements.add(createGroup("list", RepetitionType.REPEATED, 1, null));
        addElements("element", children.getFirst(), RepetitionType.OPTIONAL, elements);
      }
      case ArrowType.Map _ -> {
        List<Field> pair = children.getFirst().getChildren();
        elements.add(createGroup(name, repetition, 1, ConvertedType.MAP));
        elements.add(createGroup("key_value", RepetitionType.REPEATED, 2, null));
        addElements("key", pair.getFirst(), RepetitionType.REQUIRED, elements);
        addElements("value", pair.getLast(), RepetitionType.OPTIONAL, elements);
      }
      default -> elements.add(createLeaf(name, field.getType(), repetition));
    }
  }

  private static SchemaElement createGroup(
      String name, RepetitionType repetition, int childCount, @Nullable ConvertedType annotation) {
    return new SchemaElement(
        name, null, null, repetition, childCount, annotation, null, null, null, null);
  }

  /** The library's builder chooses the physical type. */
  private static SchemaElement createLeaf(
      String name, ArrowType arrowType, RepetitionType repetition) {
    FileSchema.Builder builder = FileSchema.builder("schema");
    switch (arrowType) {
      case ArrowType.Bool _ -> builder.primitive(name, PhysicalType.BOOLEAN, repetition);
      case ArrowType.Binary _ -> builder.primitive(name, PhysicalType.BYTE_ARRAY, repetition);
      case ArrowType.FloatingPoint type ->
          builder.primitive(
              name,
              type.getPrecision() == FloatingPointPrecision.SINGLE
                  ? PhysicalType.FLOAT
                  : PhysicalType.DOUBLE,
              repetition);
      default -> builder.primitive(name, getLogicalType(arrowType), repetition);
    }
    ColumnSchema column = builder.build().getColumns().getFirst();
    return new SchemaElement(
        name,
        column.type(),
        column.typeLength(),
        repetition,
        null,
        null,
        null,
        null,
        null,
        column.logicalType());
  }

  /** Passes a vector of a scan, whose null lists are empty, with all of its descendants. */
  private static void copyTree(
      FieldVector vector, SchemaNode node, String path, ColumnBatch target) {
    if (!(node instanceof SchemaNode.GroupNode group)) {
      copyValues(vector, ((SchemaNode.PrimitiveNode) node).column(), target);
      return;
    }
    Validity validity = Validity.ofNulls(readNulls(vector));
    FieldVector holder = vector;
    SchemaNode.GroupNode holderNode = group;
    String holderPath = path;
    if (vector instanceof ListVector lists) {
      int[] offsets = new int[lists.getValueCount() + 1];
      Arrays.setAll(offsets, row -> row == 0 ? 0 : lists.getElementEndIndex(row - 1));
      var _ =
          group.isMap()
              ? target.map(path, offsets, validity)
              : target.list(path, offsets, validity);
      holder = group.isMap() ? lists.getDataVector() : lists;
      holderNode = (SchemaNode.GroupNode) group.children().getFirst();
      holderPath = path + "." + holderNode.name();
    } else {
      target.struct(path, validity);
    }
    for (int index = 0; index < holderNode.children().size(); index++) {
      SchemaNode child = holderNode.children().get(index);
      copyTree(
          holder.getChildrenFromFields().get(index),
          child,
          holderPath + "." + child.name(),
          target);
    }
  }

  private static boolean[] readNulls(FieldVector vector) {
    boolean[] nulls = new boolean[vector.getValueCount()];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = vector.isNull(row);
    }
    return nulls;
  }

  private static LogicalType getLogicalType(ArrowType arrowType) {
    return switch (arrowType) {
      case ArrowType.Int type -> LogicalType.intType(type.getBitWidth(), true);
      case ArrowType.Decimal type -> LogicalType.decimal(type.getPrecision(), type.getScale());
      case ArrowType.Time _ -> LogicalType.time(false, LogicalType.TimeUnit.MICROS);
      case UuidType _ -> LogicalType.uuid();
      case ArrowType.Date _ -> LogicalType.date();
      case ArrowType.Timestamp type ->
          LogicalType.timestamp(
              type.getTimezone() != null,
              switch (type.getUnit()) {
                case SECOND, MILLISECOND -> LogicalType.TimeUnit.MILLIS;
                case MICROSECOND -> LogicalType.TimeUnit.MICROS;
                case NANOSECOND -> LogicalType.TimeUnit.NANOS;
              });
      case ArrowType.Utf8 _ -> LogicalType.string();
      default -> throw new IllegalStateException("unsupported type=" + arrowType);
    };
  }

  private static void copyValues(FieldVector vector, ColumnSchema column, ColumnBatch target) {
    int index = column.columnIndex();
    boolean isRequired = column.repetitionType() == RepetitionType.REQUIRED;
    boolean[] nulls = readNulls(vector);
    switch (column.type()) {
      case BOOLEAN -> {
        boolean[] values = new boolean[nulls.length];
        for (int row = 0; row < nulls.length; row++) {
          values[row] = !nulls[row] && ((BitVector) vector).get(row) != 0;
        }
        var _ = isRequired ? target.booleans(index, values) : target.booleans(index, values, nulls);
      }
      case FLOAT -> {
        float[] values = new float[nulls.length];
        for (int row = 0; row < nulls.length; row++) {
          values[row] = Float4Vector.get(vector.getDataBuffer(), row);
        }
        var _ = isRequired ? target.floats(index, values) : target.floats(index, values, nulls);
      }
      case DOUBLE -> {
        double[] values = new double[nulls.length];
        Arrays.setAll(values, row -> Float8Vector.get(vector.getDataBuffer(), row));
        var _ = isRequired ? target.doubles(index, values) : target.doubles(index, values, nulls);
      }
      case INT32 -> {
        IntToLongFunction integers = readIntegers(vector);
        int[] values = new int[nulls.length];
        Arrays.setAll(values, row -> nulls[row] ? 0 : (int) integers.applyAsLong(row));
        var _ = isRequired ? target.ints(index, values) : target.ints(index, values, nulls);
      }
      case INT64 -> {
        IntToLongFunction integers = readIntegers(vector);
        long[] values = new long[nulls.length];
        Arrays.setAll(values, row -> nulls[row] ? 0 : integers.applyAsLong(row));
        var _ = isRequired ? target.longs(index, values) : target.longs(index, values, nulls);
      }
      case BYTE_ARRAY -> {
        byte[][] values = new byte[nulls.length][];
        Arrays.setAll(values, ((BaseVariableWidthVector) vector)::get);
        var _ = isRequired ? target.bytes(index, values) : target.bytes(index, values, nulls);
      }
      case FIXED_LEN_BYTE_ARRAY -> {
        byte[][] values = new byte[nulls.length][column.typeLength()];
        for (int row = 0; row < nulls.length; row++) {
          if (vector instanceof UuidVector) {
            vector.getDataBuffer().getBytes((long) row * UuidVector.TYPE_WIDTH, values[row]);
          } else {
            copyDecimalBytes(vector, row, values[row]);
          }
        }
        var _ = isRequired ? target.fixed(index, values) : target.fixed(index, values, nulls);
      }
      case INT96 -> throw new IllegalStateException("unsupported column=" + column);
    }
  }

  /** Arrow stores a decimal in little-endian order, and Parquet in big-endian order. */
  private static void copyDecimalBytes(FieldVector decimals, int row, byte[] target) {
    long lastOffset = (long) row * DecimalVector.TYPE_WIDTH + target.length - 1;
    for (int index = 0; index < target.length; index++) {
      target[index] = decimals.getDataBuffer().getByte(lastOffset - index);
    }
  }

  private static IntToLongFunction readIntegers(FieldVector vector) {
    return switch (vector) {
      case DateDayVector dates -> dates::get;
      case TimeMicroVector times -> times::get;
      case DecimalVector decimals ->
          row -> decimals.getDataBuffer().getLong((long) row * DecimalVector.TYPE_WIDTH);
      case TimeStampVector timestamps ->
          ((ArrowType.Timestamp) vector.getField().getType()).getUnit() == TimeUnit.SECOND
              ? row -> convertToMillis(timestamps, row)
              : timestamps::get;
      default -> ((BaseIntVector) vector)::getValueAsLong;
    };
  }

  private static long convertToMillis(TimeStampVector seconds, int row) {
    try {
      return Math.multiplyExact(seconds.get(row), 1000);
    } catch (ArithmeticException _) {
      throw FoldlakeException.invalidArgument(
          "column=%s has value=%d seconds, which exceeds the range of Parquet's milliseconds",
          seconds.getName(), seconds.get(row));
    }
  }
}
