package io.foldlake.transfer.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.Validity;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.jspecify.annotations.Nullable;

/** A field of a Parquet file in the shape that Arrow has for it: a map is a list of structs. */
final class ParquetField {
  private final String name;
  private final ArrowType groupType;
  private final boolean isOptional;
  private final List<ParquetField> children;

  /** This column, or the first below this group, whose reader also has the group's nulls. */
  private final ColumnSchema leaf;

  private @Nullable ParquetColumn converter;

  private ParquetField(
      String name,
      ArrowType groupType,
      boolean isOptional,
      List<ParquetField> children,
      ColumnSchema leaf) {
    this.name = name;
    this.groupType = groupType;
    this.isOptional = isOptional;
    this.children = children;
    this.leaf = leaf;
  }

  /** Throws INVALID_ARGUMENT for a group that no column type stands for. */
  static ParquetField convertNode(SchemaNode node) {
    if (node.repetitionType() == RepetitionType.REPEATED) {
      throw FoldlakeException.invalidArgument(
          "column=%s is repeated without the annotation LIST; write it as a list", node.name());
    }
    return convertNode(node.name(), node);
  }

  private static ParquetField convertNode(String name, SchemaNode node) {
    boolean isOptional = node.repetitionType() == RepetitionType.OPTIONAL;
    if (!(node instanceof SchemaNode.GroupNode group)) {
      return new ParquetField(
          name,
          ArrowType.Null.INSTANCE,
          isOptional,
          List.of(),
          ((SchemaNode.PrimitiveNode) node).column());
    }
    if (group.isList() && group.getListElement() != null) {
      return createGroup(
          name,
          ArrowType.List.INSTANCE,
          isOptional,
          List.of(convertNode("item", group.getListElement())));
    }
    if (group.isMap() && group.getMapKey() != null && group.getMapValue() != null) {
      List<ParquetField> pair =
          List.of(convertNode("key", group.getMapKey()), convertNode("value", group.getMapValue()));
      return createGroup(
          name,
          new ArrowType.Map(false),
          isOptional,
          List.of(createGroup("entries", ArrowType.Struct.INSTANCE, false, pair)));
    }
    if (!group.isStruct() || group.isVariant() || group.children().isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "column=%s is a variant or another group that a table cannot hold; write it as JSON text",
          node.name());
    }
    return createGroup(
        name,
        ArrowType.Struct.INSTANCE,
        isOptional,
        group.children().stream().map(ParquetField::convertNode).toList());
  }

  private static ParquetField createGroup(
      String name, ArrowType type, boolean isOptional, List<ParquetField> children) {
    return new ParquetField(name, type, isOptional, children, children.getFirst().leaf);
  }

  String getName() {
    return name;
  }

  /** Returns the field of a new table. */
  Field inferField(Function<ColumnSchema, ArrowType> inferType) {
    return createField(
        name,
        children.isEmpty() ? inferType.apply(leaf) : groupType,
        children.stream().map(child -> child.inferField(inferType)).toList());
  }

  /** Arrow requires that the entries and the keys of a map are not nullable. */
  private static Field createField(String name, ArrowType type, List<Field> children) {
    if (type instanceof ArrowType.Map) {
      List<Field> pair = children.getFirst().getChildren();
      Field key =
          new Field(
              "key",
              FieldType.notNullable(pair.getFirst().getType()),
              pair.getFirst().getChildren());
      children =
          List.of(
              new Field(
                  "entries",
                  FieldType.notNullable(ArrowType.Struct.INSTANCE),
                  List.of(key, pair.getLast())));
    }
    return new Field(name, FieldType.nullable(type), children);
  }

  /**
   * Prepares {@link #copyRows} for a field of the table, and returns the field of its vector. The
   * server refuses a shape that differs.
   *
   * @param checkLeaf receives each column with its type in the table
   */
  Field bindField(
      Field tableField, LegacyCalendar calendar, BiConsumer<ColumnSchema, ArrowType> checkLeaf) {
    if (children.isEmpty()) {
      if (!tableField.getChildren().isEmpty()) {
        return bindLeaf(tableField.getName(), ParquetColumn.getColumnType(leaf), calendar);
      }
      checkLeaf.accept(leaf, tableField.getType());
      return bindLeaf(tableField.getName(), tableField.getType(), calendar);
    }
    List<Field> fields = new ArrayList<>();
    for (ParquetField child : children) {
      fields.add(
          child.bindField(
              tableField.getChildren().stream()
                  .filter(field -> field.getName().equals(child.name))
                  .findFirst()
                  .orElseGet(() -> child.inferField(ParquetColumn::getColumnType)),
              calendar,
              checkLeaf));
    }
    return createField(tableField.getName(), groupType, fields);
  }

  private Field bindLeaf(String fieldName, ArrowType tableType, LegacyCalendar calendar) {
    converter = new ParquetColumn(leaf, tableType, calendar);
    return Field.nullable(fieldName, converter.getVectorType());
  }

  /** Copies the rows {@code [from, to)} of the current batch to a new vector. */
  void copyRows(
      ColumnReaders readers, int from, int to, long precedingRowCount, FieldVector vector) {
    copyValues(readers, 0, from, to, precedingRowCount, vector);
  }

  /** Lists and optional structs each have a layer in the reader. */
  private void copyValues(
      ColumnReaders readers,
      int layer,
      int from,
      int to,
      long precedingRowCount,
      FieldVector vector) {
    ColumnReader reader = readers.getColumnReader(leaf.columnIndex());
    if (children.isEmpty()) {
      requireNonNull(converter).copyRows(reader, from, to, precedingRowCount, vector);
    } else if (vector instanceof ListVector lists) {
      int[] offsets = reader.getLayerOffsets(layer);
      Validity validity = reader.getLayerValidity(layer);
      for (int row = from; row < to; row++) {
        if (validity.isNotNull(row)) {
          lists.startNewValue(row - from);
          lists.endValue(row - from, offsets[row + 1] - offsets[row]);
        }
      }
      children
          .getFirst()
          .copyValues(readers, layer + 1, offsets[from], offsets[to], 0, lists.getDataVector());
    } else {
      Validity validity = isOptional ? reader.getLayerValidity(layer) : Validity.NO_NULLS;
      for (int row = from; row < to; row++) {
        if (validity.isNotNull(row)) {
          ((StructVector) vector).setIndexDefined(row - from);
        }
      }
      for (int index = 0; index < children.size(); index++) {
        children
            .get(index)
            .copyValues(
                readers,
                layer + (isOptional ? 1 : 0),
                from,
                to,
                precedingRowCount,
                vector.getChildrenFromFields().get(index));
      }
    }
  }
}
