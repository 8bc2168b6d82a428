package io.foldlake.changelog.arrow;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.DictionaryEncoding;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * A field of a received Arrow schema.
 *
 * @param type the type of the values, also when they are dictionary-encoded
 * @param indexType the type of the dictionary indexes; null without a dictionary
 */
public record ArrowField(
    String name,
    ArrowType type,
    boolean isNullable,
    ArrowType.@Nullable Int indexType,
    long dictionaryId,
    List<ArrowField> children) {
  public static final int MAX_FIELD_COUNT = 2048;
  private static final int MAX_NAME_LENGTH = 1024;
  public static final int MAX_NESTED_FIELD_COUNT = 4096;
  private static final int MAX_METADATA_COUNT = 256;
  private static final ByteBuffer EXTENSION_KEY =
      US_ASCII.encode(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME);
  private static final ByteBuffer UUID_NAME = US_ASCII.encode(UuidType.INSTANCE.extensionName());

  /** Creates a field that is not nested. */
  public ArrowField(
      String name,
      ArrowType type,
      boolean isNullable,
      ArrowType.@Nullable Int indexType,
      long dictionaryId) {
    this(name, type, isNullable, indexType, dictionaryId, List.of());
  }

  /** Returns the fields of {@code schema}. Throws INVALID_ARGUMENT or LIMIT_EXCEEDED. */
  public static List<ArrowField> readFields(Schema schema) {
    if (schema.endianness() != Endianness.Little) {
      throw FoldlakeException.invalidArgument("big-endian Arrow data is not supported");
    }
    if (schema.fieldsLength() > MAX_FIELD_COUNT) {
      throw FoldlakeException.limitExceeded(
          "field_count=%d exceeds limit=%d", schema.fieldsLength(), MAX_FIELD_COUNT);
    }
    List<ArrowField> fields = new ArrayList<>();
    AtomicInteger nestedCount = new AtomicInteger();
    for (int index = 0; index < schema.fieldsLength(); index++) {
      fields.add(readField(schema.fields(index), 1, nestedCount));
    }
    return fields;
  }

  public boolean usesDictionary(long id) {
    return indexType != null && dictionaryId == id;
  }

  /** Returns the type of the buffers that a record batch holds for this field. */
  public ArrowType getStorageType() {
    return indexType != null ? indexType : type;
  }

  /** The limits hold before a field is traversed, since a header can refer to one many times. */
  private static List<ArrowField> readChildren(
      Field field, String name, int depth, AtomicInteger nestedCount) {
    int count = field.childrenLength();
    if (count > 0
        && (depth == ColumnType.MAX_DEPTH
            || count > MAX_NESTED_FIELD_COUNT - nestedCount.getAndAdd(count))) {
      throw FoldlakeException.limitExceeded(
          "column=%s exceeds max_depth=%d, or the schema max_nested_field_count=%d",
          name, ColumnType.MAX_DEPTH, MAX_NESTED_FIELD_COUNT);
    }
    List<ArrowField> children = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      children.add(readField(field.children(index), depth + 1, nestedCount));
    }
    return children;
  }

  private static boolean isReadable(ArrowType type, List<ArrowField> children) {
    return switch (type) {
      case ArrowType.Struct _ -> true;
      case ArrowType.List _, ArrowType.LargeList _ -> children.size() == 1;
      case ArrowType.FixedSizeList list -> children.size() == 1 && list.getListSize() >= 0;
      case ArrowType.Map _ ->
          children.size() == 1
              && children.getFirst().type() instanceof ArrowType.Struct
              && children.getFirst().children().size() == 2;
      default -> children.isEmpty() && isReadable(type);
    };
  }

  private static ArrowField readField(Field field, int depth, AtomicInteger nestedCount) {
    String name = Objects.requireNonNullElse(field.name(), "");
    if (name.length() > MAX_NAME_LENGTH) {
      throw FoldlakeException.limitExceeded(
          "column name length=%d exceeds limit=%d", name.length(), MAX_NAME_LENGTH);
    }
    ArrowType type = readType(field);
    // Every field of a header can refer to the same long string.
    if (type instanceof ArrowType.Timestamp timestamp
        && Objects.requireNonNullElse(timestamp.getTimezone(), "").length() > MAX_NAME_LENGTH) {
      throw FoldlakeException.limitExceeded(
          "the time zone of column=%s exceeds max_length=%d", name, MAX_NAME_LENGTH);
    }
    List<ArrowField> children = readChildren(field, name, depth, nestedCount);
    if (!isReadable(type, children)) {
      throw FoldlakeException.invalidArgument("column=%s has the unsupported type=%s", name, type);
    }
    DictionaryEncoding dictionary = field.dictionary();
    if (dictionary == null) {
      return new ArrowField(name, type, field.nullable(), null, 0, children);
    }
    if (depth > 1 || !isReadable(type)) {
      throw FoldlakeException.invalidArgument(
          "column=%s is dictionary-encoded, which a nested type and its parts cannot be", name);
    }
    Int index = dictionary.indexType();
    ArrowType.Int indexType =
        index == null
            ? new ArrowType.Int(32, true)
            : new ArrowType.Int(index.bitWidth(), index.isSigned());
    if (!isReadable(indexType)) {
      throw FoldlakeException.invalidArgument(
          "column=%s has the unsupported index_type=%s", name, indexType);
    }
    return new ArrowField(name, type, field.nullable(), indexType, dictionary.id());
  }

  private static ArrowType readType(Field field) {
    if (field.typeType() == Type.Decimal
        && field.type(new Decimal()) instanceof Decimal decimal
        && decimal.bitWidth() != 128
        && decimal.bitWidth() != 256) {
      return new NarrowDecimal(decimal.precision(), decimal.scale(), decimal.bitWidth());
    }
    ArrowType type = ArrowType.getTypeForField(field);
    return type.equals(UuidType.STORAGE_TYPE) && isUuid(field) ? UuidType.INSTANCE : type;
  }

  private static boolean isUuid(Field field) {
    KeyValue entry = new KeyValue();
    for (int index = 0;
        index < Math.min(field.customMetadataLength(), MAX_METADATA_COUNT);
        index++) {
      field.customMetadata(entry, index);
      if (EXTENSION_KEY.equals(entry.keyAsByteBuffer())) {
        return UUID_NAME.equals(entry.valueAsByteBuffer());
      }
    }
    return false;
  }

  /** A decimal32 or decimal64, whose bit width the constructor of Arrow's class refuses. */
  private static final class NarrowDecimal extends ArrowType.Decimal {
    private final int storedBitWidth;

    NarrowDecimal(int precision, int scale, int storedBitWidth) {
      super(precision, scale, 128);
      this.storedBitWidth = storedBitWidth;
    }

    @Override
    public int getBitWidth() {
      return storedBitWidth;
    }

    @Override
    public String toString() {
      return "Decimal(%d, %d, %d)".formatted(getPrecision(), getScale(), storedBitWidth);
    }
  }

  private static boolean isReadable(ArrowType type) {
    return switch (type) {
      case ArrowType.Int integer -> isPowerOfTwoInRange(integer.getBitWidth(), 8, 64);
      case ArrowType.Decimal decimal ->
          isPowerOfTwoInRange(decimal.getBitWidth(), 32, 256)
              && decimal.getPrecision() >= 1
              && (decimal.getBitWidth() > Long.SIZE
                  || decimal.getPrecision() <= ColumnType.MAX_LONG_DECIMAL_PRECISION)
              && decimal.getScale() >= -Byte.MAX_VALUE
              && decimal.getScale() <= Byte.MAX_VALUE;
      case ArrowType.FixedSizeBinary binary -> binary.getByteWidth() >= 0;
      case ArrowType.Timestamp timestamp ->
          timestamp.getTimezone() == null || timestamp.getTimezone().length() <= MAX_NAME_LENGTH;
      case ArrowType.Time time ->
          time.getBitWidth() == (time.getUnit().getFlatbufID() < 2 ? Integer.SIZE : Long.SIZE);
      case UuidType _,
          ArrowType.Null _,
          ArrowType.Bool _,
          ArrowType.FloatingPoint _,
          ArrowType.Date _,
          ArrowType.Utf8 _,
          ArrowType.LargeUtf8 _,
          ArrowType.Utf8View _,
          ArrowType.Binary _,
          ArrowType.LargeBinary _,
          ArrowType.BinaryView _ ->
          true;
      default -> false;
    };
  }

  private static boolean isPowerOfTwoInRange(int value, int minimum, int maximum) {
    return Integer.bitCount(value) == 1 && value >= minimum && value <= maximum;
  }
}
