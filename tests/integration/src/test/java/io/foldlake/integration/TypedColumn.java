package io.foldlake.integration;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * A column of the table that {@link TypedQueryGenerator} reads. Its values are few, so that they
 * tie within and between columns, and lie at the limits of precision and at clock changes.
 */
record TypedColumn(
    String name, Family family, ArrowType arrowType, String postgresType, List<String> values) {
  /** The types that PostgreSQL compares with each other. */
  enum Family {
    NUMBER,
    TIMESTAMP,
    TIME,
    BOOLEAN,
    STRING,
    BINARY,
    UUID
  }

  private static final String SMALL_INTEGERS = "0 1 2 3 -1 -2 5 7 10 100 -100";
  private static final String CENTS =
      "0.01 0.02 0.10 0.25 1.00 1.01 2.50 2.67 2.68 -1.50 10.04 10.05 100.45";
  private static final String FRACTIONS =
      "0 0.1 0.25 1 1.005 1.5 2 2.5 2.675 -1.5 -2.5 10.045 16777216";
  private static final String DAYS =
      "2026-03-28 2026-03-29 2026-03-30 2026-10-24 2026-10-25 2026-10-26 2026-03-08 2026-11-01"
          + " 2018-11-04 2018-11-05 2024-02-29 2024-01-31 2026-12-31 2027-01-01 1969-12-31";
  private static final String SECONDS =
      "00:00:00 00:30:00 01:30:00 02:30:00 06:30:00 12:00:00 23:59:59";

  static final List<TypedColumn> COLUMNS =
      List.of(
          createNumber("i8", MinorType.TINYINT.getType(), "SMALLINT", SMALL_INTEGERS),
          createNumber("i16", MinorType.SMALLINT.getType(), "SMALLINT", SMALL_INTEGERS + " 32767"),
          createNumber("i32", MinorType.INT.getType(), "INTEGER", SMALL_INTEGERS + " 16777217"),
          createNumber(
              "i64", MinorType.BIGINT.getType(), "BIGINT", SMALL_INTEGERS + " 16777217 4000000001"),
          createNumber("f32", MinorType.FLOAT4.getType(), "REAL", FRACTIONS),
          createNumber("f64", MinorType.FLOAT8.getType(), "FLOAT8", FRACTIONS),
          createDecimal("units", 10, 0, SMALL_INTEGERS),
          createDecimal("price", 12, 2, CENTS),
          createDecimal("rate", 18, 4, FRACTIONS + " 0.0001"),
          createDecimal("total", 38, 2, CENTS + " 123456789012345678.91"),
          createDecimal("fine", 38, 10, FRACTIONS + " 1.0000000001"),
          new TypedColumn(
              "due", Family.TIMESTAMP, MinorType.DATEDAY.getType(), "DATE", splitWords(DAYS)),
          createTimestamp("local_s", TimeUnit.SECOND, false, ""),
          createTimestamp("local_ms", TimeUnit.MILLISECOND, false, ".999"),
          createTimestamp("local_us", TimeUnit.MICROSECOND, false, ".999999"),
          createTimestamp("local_ns", TimeUnit.NANOSECOND, false, ".999999"),
          createTimestamp("zoned_s", TimeUnit.SECOND, true, ""),
          createTimestamp("zoned_ms", TimeUnit.MILLISECOND, true, ".999"),
          createTimestamp("zoned_us", TimeUnit.MICROSECOND, true, ".999999"),
          createTimestamp("zoned_ns", TimeUnit.NANOSECOND, true, ".999999"),
          new TypedColumn(
              "opens",
              Family.TIME,
              MinorType.TIMEMICRO.getType(),
              "TIME",
              splitWords(SECONDS + " 23:59:59.999999")),
          new TypedColumn(
              "paid", Family.BOOLEAN, MinorType.BIT.getType(), "BOOLEAN", splitWords("true false")),
          new TypedColumn(
              "label",
              Family.STRING,
              MinorType.VARCHAR.getType(),
              "TEXT",
              splitWords("a A ab b é 1.5 2 a_label_of_over_twelve_bytes")),
          new TypedColumn(
              "token", Family.BINARY, MinorType.VARBINARY.getType(), "BYTEA", splitWords("a ab b")),
          new TypedColumn(
              "guid",
              Family.UUID,
              UuidType.INSTANCE,
              "UUID",
              Stream.of("0", "7", "8", "f")
                  .map(digit -> digit + "0000000-0000-0000-0000-000000000001")
                  .toList()));

  private static List<String> splitWords(String text) {
    return List.of(text.split(" "));
  }

  private static TypedColumn createNumber(
      String name, ArrowType type, String postgresType, String values) {
    return new TypedColumn(name, Family.NUMBER, type, postgresType, splitWords(values));
  }

  private static TypedColumn createDecimal(String name, int precision, int scale, String values) {
    return createNumber(
        name,
        new ArrowType.Decimal(precision, scale, 128),
        "NUMERIC(%d,%d)".formatted(precision, scale),
        values);
  }

  private static TypedColumn createTimestamp(
      String name, TimeUnit unit, boolean isZoned, String fraction) {
    List<String> values =
        splitWords(DAYS).stream()
            .flatMap(day ->
                splitWords(SECONDS + " 23:59:59" + fraction).stream()
                    .map(time -> day + "T" + time + (isZoned ? "Z" : "")))
            .toList();
    return new TypedColumn(
        name,
        Family.TIMESTAMP,
        new ArrowType.Timestamp(unit, isZoned ? "UTC" : null),
        isZoned ? "TIMESTAMPTZ" : "TIMESTAMP",
        values);
  }

  Field createField() {
    return Field.nullable(name, arrowType);
  }

  /** The timestamps of one {@code row} lie within three days, and are often equal. */
  String pickValue(Random random, int row) {
    if (family != Family.TIMESTAMP) {
      return values.get(random.nextInt(values.size()));
    }
    int dayCount = splitWords(DAYS).size();
    int timeCount = values.size() / dayCount;
    int timeIndex = random.nextBoolean() ? row / dayCount : random.nextInt(timeCount);
    return values.get((row + random.nextInt(4) / 2) % dayCount * timeCount + timeIndex % timeCount);
  }

  boolean isFloatingPoint() {
    return arrowType instanceof ArrowType.FloatingPoint;
  }

  boolean isDecimal() {
    return arrowType instanceof ArrowType.Decimal;
  }

  boolean isZoned() {
    return postgresType.equals("TIMESTAMPTZ");
  }
}
