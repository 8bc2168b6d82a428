package io.foldlake.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A logical type. {@code precision} and {@code scale} describe a decimal; for a timestamp, {@code
 * scale} is the number of fractional second digits (0, 3, 6 or 9) and {@code timeZone} is optional.
 *
 * @param children the element of a list, the fields of a struct, or for a map the struct of its key
 *     and value. Their values can be null, except for the entries and keys of a map
 */
public record ColumnType(
    Kind kind,
    int precision,
    int scale,
    @Nullable String timeZone,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Child> children) {
  public static final int MAX_LONG_DECIMAL_PRECISION = 18;
  public static final int MAX_NODE_COUNT = 256;
  public static final int MAX_DEPTH = 16;

  /** Above the field id of every column. */
  private static final int FIRST_NESTED_FIELD_ID = 1_000_000;

  /** The type without its parameters. */
  public enum Kind {
    BOOLEAN,
    INT8,
    INT16,
    INT32,
    INT64,
    FLOAT,
    DOUBLE,
    DECIMAL,
    STRING,
    BINARY,
    DATE,
    TIMESTAMP,
    /** Microseconds since midnight. */
    TIME,
    /** 16 bytes, in the order of its text. */
    UUID,
    LIST,
    STRUCT,
    MAP
  }

  /** A part of a nested type. */
  public record Child(String name, ColumnType type) {}

  public ColumnType {
    children = children == null ? List.of() : List.copyOf(children);
  }

  /** Creates a type that is not nested. */
  public ColumnType(Kind kind, int precision, int scale, @Nullable String timeZone) {
    this(kind, precision, scale, timeZone, List.of());
  }

  public static ColumnType createList(ColumnType element) {
    return new ColumnType(Kind.LIST, 0, 0, null, List.of(new Child("item", element)));
  }

  public static ColumnType createStruct(List<Child> fields) {
    return new ColumnType(Kind.STRUCT, 0, 0, null, fields);
  }

  public static ColumnType createMap(ColumnType key, ColumnType value) {
    ColumnType entry = createStruct(List.of(new Child("key", key), new Child("value", value)));
    return new ColumnType(Kind.MAP, 0, 0, null, List.of(new Child("entries", entry)));
  }

  /** Returns whether a value is held as bytes that {@link NestedCodec} reads. */
  public boolean isNested() {
    return kind == Kind.LIST || kind == Kind.STRUCT || kind == Kind.MAP;
  }

  public ColumnType getChildType(int childIndex) {
    return children.get(childIndex).type();
  }

  /** Returns the number of types in this one, itself included. */
  public int countNodes() {
    return 1 + children.stream().mapToInt(child -> child.type().countNodes()).sum();
  }

  /** Returns the number of values that even a null has in a columnar layout: one for each field. */
  public int countRowSlots() {
    return kind == Kind.STRUCT
        ? 1 + children.stream().mapToInt(child -> child.type().countRowSlots()).sum()
        : 1;
  }

  /**
   * Returns the field id that other systems know a part of a nested column by.
   *
   * @param nodeIndex its index in a depth-first traversal, in which the column is 0
   */
  public static int computeNestedFieldId(int columnFieldId, int nodeIndex) {
    return FIRST_NESTED_FIELD_ID + columnFieldId * MAX_NODE_COUNT + nodeIndex;
  }

  /** Returns the type of a kind that has no parameters. */
  public static ColumnType of(Kind kind) {
    return new ColumnType(kind, 0, 0, null);
  }

  public boolean isFloatingPoint() {
    return kind == Kind.FLOAT || kind == Kind.DOUBLE;
  }

  /** Returns whether values are held in a {@link LongColumn}, and not a {@link BytesColumn}. */
  public boolean isStoredAsLong() {
    return kind != Kind.STRING
        && kind != Kind.BINARY
        && kind != Kind.UUID
        && !isNested()
        && (kind != Kind.DECIMAL || precision <= MAX_LONG_DECIMAL_PRECISION);
  }

  /** Returns whether each value in a {@link BytesColumn} of this type has 16 bytes. */
  public boolean hasFixedLength() {
    return kind == Kind.DECIMAL || kind == Kind.UUID;
  }
}
