package io.foldlake.format;

import org.jspecify.annotations.Nullable;

/**
 * A logical type. {@code precision} and {@code scale} describe a decimal; for a timestamp, {@code
 * scale} is the number of fractional second digits (0, 3, 6 or 9) and {@code timeZone} is optional.
 */
public record ColumnType(Kind kind, int precision, int scale, @Nullable String timeZone) {
  public static final int MAX_LONG_DECIMAL_PRECISION = 18;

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
    UUID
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
        && (kind != Kind.DECIMAL || precision <= MAX_LONG_DECIMAL_PRECISION);
  }

  /** Returns whether each value in a {@link BytesColumn} of this type has 16 bytes. */
  public boolean hasFixedLength() {
    return kind == Kind.DECIMAL || kind == Kind.UUID;
  }
}
