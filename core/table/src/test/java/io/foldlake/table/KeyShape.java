package io.foldlake.table;

import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Primary keys of every type, each a one-to-one function of a key number below 4096. */
enum KeyShape {
  INT64(List.of(ColumnType.of(Kind.INT64)), number -> List.of((long) number)),
  INT64_SCATTERED(
      List.of(ColumnType.of(Kind.INT64)),
      number ->
          List.of(number == 1 ? Long.MAX_VALUE : Long.MIN_VALUE + number * 0x9E3779B97F4A7C15L)),
  INT16(List.of(ColumnType.of(Kind.INT16)), number -> List.of(number - 100L)),
  INT32(List.of(ColumnType.of(Kind.INT32)), number -> List.of((number - 100L) * 500_000)),
  DATE(List.of(ColumnType.of(Kind.DATE)), number -> List.of(number - 50L)),
  TIMESTAMP(
      List.of(new ColumnType(Kind.TIMESTAMP, 0, 6, "UTC")),
      number -> List.of((number - 50L) * 1_000_000_007L)),
  SHORT_DECIMAL(
      List.of(new ColumnType(Kind.DECIMAL, 12, 2, null)),
      number -> List.of(BigDecimal.valueOf(number - 70L, 2))),
  LONG_DECIMAL(
      List.of(new ColumnType(Kind.DECIMAL, 38, 0, null)),
      number ->
          List.of(BigDecimal.valueOf(number - 70L).multiply(BigDecimal.valueOf(Long.MAX_VALUE)))),
  STRING(List.of(ColumnType.of(Kind.STRING)), number -> List.of(number == 0 ? "" : "é" + number)),
  /** Longer than the bounds of a slice, which therefore cannot tell these keys apart. */
  LONG_STRING(
      List.of(ColumnType.of(Kind.STRING)), number -> List.of("k".repeat(60 + number % 8) + number)),
  /** Keys that differ in trailing zero bytes only, and keys whose bound cannot be incremented. */
  BINARY(List.of(ColumnType.of(Kind.BINARY)), number -> List.of(createBinaryKey(number))),
  COMPOSITE(
      List.of(ColumnType.of(Kind.BOOLEAN), ColumnType.of(Kind.STRING), ColumnType.of(Kind.INT8)),
      number ->
          List.of(
              number % 2 == 0, "a\0".repeat(number / 2 % 4) + number / 512, number / 8 % 64 - 32L));

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<ColumnType> types;

  @SuppressWarnings("ImmutableEnumChecker")
  private final IntFunction<List<Object>> values;

  KeyShape(List<ColumnType> types, IntFunction<List<Object>> values) {
    this.types = types;
    this.values = values;
  }

  List<ColumnType> getTypes() {
    return types;
  }

  List<Object> createKey(int number) {
    return values.apply(number);
  }

  private static byte[] createBinaryKey(int number) {
    int prefixLength = number % 2 * 70;
    byte[] key = new byte[prefixLength + 2 + number / 2 % 8];
    Arrays.fill(key, 0, prefixLength, (byte) 0xFF);
    key[prefixLength] = (byte) (number / 16);
    return key;
  }
}
