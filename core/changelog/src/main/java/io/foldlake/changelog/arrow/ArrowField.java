package io.foldlake.changelog.arrow;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
 * A field of a received Arrow schema. Nested types are refused before they are traversed.
 *
 * @param type the type of the values, also when they are dictionary-encoded
 * @param indexType the type of the dictionary indexes; null without a dictionary
 */
public record ArrowField(
    String name,
    ArrowType type,
    boolean isNullable,
    ArrowType.@Nullable Int indexType,
    long dictionaryId) {
  public static final int MAX_FIELD_COUNT = 2048;
  private static final int MAX_NAME_LENGTH = 1024;
  private static final int MAX_METADATA_COUNT = 256;
  private static final ByteBuffer EXTENSION_KEY =
      US_ASCII.encode(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME);
  private static final ByteBuffer UUID_NAME = US_ASCII.encode(UuidType.INSTANCE.extensionName());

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
    for (int index = 0; index < schema.fieldsLength(); index++) {
      fields.add(readField(schema.fields(index)));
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

  private static ArrowField readField(Field field) {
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
    if (field.childrenLength() != 0 || !isReadable(type)) {
      throw FoldlakeException.invalidArgument("column=%s has the unsupported type=%s", name, type);
    }
    DictionaryEncoding dictionary = field.dictionary();
    if (dictionary == null) {
      return new ArrowField(name, type, field.nullable(), null, 0);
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
