package io.foldlake.faulttests.blackbox;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Converts between {@link Traffic} and Arrow batches. An instance reads one received batch. */
final class ArrowRows {
  private static final ArrowType INT64 = new ArrowType.Int(64, true);
  static final Schema TABLE_SCHEMA =
      new Schema(
          List.of(
              Field.notNullable("id", INT64),
              Field.nullable("version", INT64),
              Field.nullable("amount", INT64),
              Field.nullable("number", INT64),
              Field.nullable("payload", ArrowType.Utf8.INSTANCE)));
  static final List<String> PROJECTION = List.of("version", "id", "number");
  private static final Schema COMMIT_SCHEMA =
      new Schema(
          Stream.concat(
                  TABLE_SCHEMA.getFields().stream(),
                  Stream.of(Field.notNullable("_op", ArrowType.Utf8.INSTANCE)))
              .toList());

  private final VectorSchemaRoot batch;
  private final boolean isProjected;
  private final List<FieldVector> extraVectors;
  private final Consumer<Event.InheritedValue> inheritedValues;

  ArrowRows(
      VectorSchemaRoot batch, boolean isProjected, Consumer<Event.InheritedValue> inheritedValues) {
    this.inheritedValues = inheritedValues;
    this.batch = batch;
    this.isProjected = isProjected;
    extraVectors =
        batch.getFieldVectors().stream()
            .filter(vector -> vector.getName().startsWith(SchemaClient.PREFIX))
            .toList();
  }

  static VectorSchemaRoot encodeCommit(Traffic.Commit commit, BufferAllocator allocator) {
    VectorSchemaRoot batch =
        VectorSchemaRoot.create(
            new Schema(
                COMMIT_SCHEMA.getFields().stream()
                    .filter(field -> commit.numbers() != null || !field.getName().equals("number"))
                    .toList()),
            allocator);
    for (int row = 0; row < commit.keys().length; row++) {
      long version = commit.versions()[row];
      ((BigIntVector) batch.getVector("id")).setSafe(row, commit.keys()[row]);
      setText(batch, "_op", row, version == Traffic.ABSENT ? "D" : "U");
      if (commit.numbers() != null) {
        ((BigIntVector) batch.getVector("number")).setSafe(row, commit.numbers()[row]);
      }
      if (version != Traffic.ABSENT) {
        ((BigIntVector) batch.getVector("version")).setSafe(row, version);
        ((BigIntVector) batch.getVector("amount")).setSafe(row, Traffic.getAmount(version));
        setText(batch, "payload", row, Traffic.getPayload(version));
      }
    }
    batch.setRowCount(commit.keys().length);
    return batch;
  }

  /** Returns {@code rows} with the columns of {@code schema} that {@link SchemaClient} added. */
  static VectorSchemaRoot addExtraColumns(
      VectorSchemaRoot rows, Schema schema, BufferAllocator allocator) {
    List<FieldVector> vectors = new ArrayList<>(rows.getFieldVectors());
    BigIntVector versions = (BigIntVector) rows.getVector("version");
    for (Field field :
        schema.getFields().subList(TABLE_SCHEMA.getFields().size(), schema.getFields().size())) {
      Float4Vector extra = new Float4Vector(field.getName(), allocator);
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (!versions.isNull(row)) {
          extra.setSafe(
              row,
              SchemaClient.computeValue(
                  SchemaClient.getColumnNumber(field.getName()), versions.get(row)));
        }
      }
      extra.setValueCount(rows.getRowCount());
      vectors.add(extra);
    }
    return new VectorSchemaRoot(vectors);
  }

  static VectorSchemaRoot encodeKeys(int[] keys, BufferAllocator allocator) {
    VectorSchemaRoot batch =
        VectorSchemaRoot.create(new Schema(TABLE_SCHEMA.getFields().subList(0, 1)), allocator);
    for (int row = 0; row < keys.length; row++) {
      ((BigIntVector) batch.getVector("id")).setSafe(row, keys[row]);
    }
    batch.setRowCount(keys.length);
    return batch;
  }

  static void setText(VectorSchemaRoot batch, String column, int row, @Nullable String text) {
    if (text != null) {
      ((VarCharVector) batch.getVector(column)).setSafe(row, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Returns {@link Traffic#identifyRow}, negated if other columns are not those of the version. */
  long getVersion(int row) {
    long version = getLong("version", row);
    boolean isIntact =
        isProjected
            || (getLong("amount", row) == Traffic.getAmount(version)
                && Objects.equals(getText("payload", row), Traffic.getPayload(version)));
    for (FieldVector extra : extraVectors) {
      int columnNumber = SchemaClient.getColumnNumber(extra.getName());
      Double value = extra.isNull(row) ? null : ((FloatingPointVector) extra).getValueAsDouble(row);
      if (columnNumber == SchemaClient.getWrittenColumnNumber(version)) {
        isIntact &= value != null && value == SchemaClient.computeValue(columnNumber, version);
      } else {
        inheritedValues.accept(new Event.InheritedValue(version, columnNumber, value));
      }
    }
    long rowId =
        Traffic.identifyRow(
            version, batch.getVector("number").isNull(row) ? 0 : getLong("number", row));
    return isIntact ? rowId : -rowId;
  }

  long getLong(String column, int row) {
    return ((BigIntVector) batch.getVector(column)).get(row);
  }

  int getInt(String column, int row) {
    return ((IntVector) batch.getVector(column)).get(row);
  }

  @Nullable String getText(String column, int row) {
    byte[] bytes = ((VarCharVector) batch.getVector(column)).get(row);
    return bytes == null ? null : new String(bytes, StandardCharsets.UTF_8);
  }
}
