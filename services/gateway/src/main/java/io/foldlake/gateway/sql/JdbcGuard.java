package io.foldlake.gateway.sql;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.sql.ParameterDeclaration;
import io.foldlake.sql.QueryParameter;
import io.grpc.Metadata;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.TypeLayout;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the parameters and results that Arrow's JDBC driver can change.
 *
 * <p>Before version 19 the driver has the user agent of any gRPC client in Java, and it prepares
 * every statement. So the prepared statements of all those clients are guarded. The driver sends
 * the unknown properties of its URL as headers.
 *
 * @param isJvmInUtc whether the URL has {@code jvmTimeZone=UTC}, and no other {@code timeZone}
 * @param hasShortParameters whether the URL has {@code shortParameters=true}
 */
record JdbcGuard(boolean isJvmInUtc, boolean hasShortParameters) {
  private static final long GREGORIAN_START_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
  private static final long SECONDS_PER_DAY = 86_400;
  private static final String CAST_REMEDY = "cast it to VARCHAR";

  /** Returns null for a client that cannot be the driver. */
  static @Nullable JdbcGuard parseHeaders(Metadata headers) {
    if (!getHeader(headers, "user-agent").contains("grpc-java")
        || getHeader(headers, "arrow-vectors").equalsIgnoreCase("true")) {
      return null;
    }
    String driverZone = getHeader(headers, "timezone");
    return new JdbcGuard(
        isUtc(getHeader(headers, "jvmtimezone")) && (driverZone.isEmpty() || isUtc(driverZone)),
        getHeader(headers, "shortparameters").equalsIgnoreCase("true"));
  }

  private static String getHeader(Metadata headers, String name) {
    return Objects.requireNonNullElse(
        headers.get(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)), "");
  }

  private static boolean isUtc(String timeZone) {
    return timeZone.matches("(?i)(Etc/)?(UTC|GMT)");
  }

  static FoldlakeException createRefusal(String problem, String remedy) {
    return FoldlakeException.invalidArgument(
        "Arrow's JDBC driver %s; use the jdbc:foldlake:// driver, or %s. Another Java client is exempt with the header arrow-vectors=true",
        problem, remedy);
  }

  /** Returns the parameter for a value of {@link JdbcParameters#selectTransferType}. */
  QueryParameter convertParameter(
      String name, ParameterDeclaration declaration, @Nullable Object value) {
    if (value == null) {
      return QueryParameter.createParameter(declaration.parseType(), null);
    }
    ColumnType.Kind kind = JdbcParameters.selectTransferType(declaration).kind();
    if (kind == ColumnType.Kind.TIMESTAMP) {
      checkTimeZone("parameter=" + name);
    }
    if (!hasShortParameters
        && (kind == ColumnType.Kind.TIMESTAMP
            || kind == ColumnType.Kind.DOUBLE
            || kind == ColumnType.Kind.INT64)) {
      throw createRefusal(
          "can have dropped digits of parameter=" + name,
          "add shortParameters=true to the URL if numbers have at most %d digits, or are long values for ?::BIGINT, and timestamps have whole milliseconds"
              .formatted(JdbcParameters.DOUBLE_DIGIT_COUNT));
    }
    return JdbcParameters.convertValue(name, declaration, value);
  }

  private void checkTimeZone(String subject) {
    if (!isJvmInUtc) {
      throw createRefusal(
          "shifts " + subject + " by the offset of its JVM's time zone",
          "start the JVM with -Duser.timezone=UTC, set no other timeZone, and add jvmTimeZone=UTC to the URL");
    }
  }

  void checkSchema(Schema schema) {
    for (Field field : schema.getFields()) {
      String subject = "column=" + field.getName();
      if (field.getChildren().stream().anyMatch(JdbcGuard::hasTemporalType)) {
        throw createRefusal(
            "returns the nested dates and times of " + subject + " as numbers", CAST_REMEDY);
      }
      if (field.getType() instanceof ArrowType.Timestamp type
          && type.getTimezone() != null
          && !isUtc(type.getTimezone())) {
        throw createRefusal(
            "shifts " + subject + " by the offset of time_zone=" + type.getTimezone(),
            CAST_REMEDY + " or TIMESTAMP");
      }
      if (field.getType() instanceof ArrowType.Timestamp
          || field.getType() instanceof ArrowType.Time) {
        checkTimeZone(subject);
      }
    }
  }

  private static boolean hasTemporalType(Field field) {
    return switch (field.getType()) {
      case ArrowType.Date _, ArrowType.Time _, ArrowType.Timestamp _ -> true;
      default -> field.getChildren().stream().anyMatch(JdbcGuard::hasTemporalType);
    };
  }

  /** Checks an uncompressed record batch of a {@code schema} that passed {@link #checkSchema}. */
  void checkBatch(Schema schema, ByteBuffer header, ByteBuffer body) {
    var batch =
        (RecordBatch) Message.getRootAsMessage(header.duplicate()).header(new RecordBatch());
    ByteBuffer bytes = body.slice().order(ByteOrder.LITTLE_ENDIAN);
    int bufferIndex = 0;
    for (Field field : schema.getFields()) {
      if (hasTemporalType(field)) {
        IntPredicate isChanged =
            createValueCheck(field.getType(), bytes, (int) batch.buffers(bufferIndex + 1).offset());
        var validity = batch.buffers(bufferIndex);
        if (IntStream.range(0, (int) batch.length())
            .filter(isChanged)
            .anyMatch(row ->
                validity.length() == 0
                    || ((bytes.get((int) validity.offset() + row / 8) >> (row % 8)) & 1) != 0)) {
          throw createRefusal(
              "changes a value of column=%s, which %s"
                  .formatted(
                      field.getName(),
                      field.getType() instanceof ArrowType.Time
                          ? "has digits below the millisecond"
                          : "is before 1582-10-15"),
              CAST_REMEDY);
        }
      }
      bufferIndex += countBuffers(field);
    }
  }

  /** Returns whether the driver changes the value of a row, for values at {@code offset}. */
  private static IntPredicate createValueCheck(ArrowType type, ByteBuffer bytes, int offset) {
    return switch (type) {
      case ArrowType.Time time -> {
        long unitsPerMilli = getUnitsPerSecond(time.getUnit()) / 1000;
        yield row -> bytes.getLong(offset + Long.BYTES * row) % unitsPerMilli != 0;
      }
      case ArrowType.Timestamp timestamp -> {
        long unitsPerDay = getUnitsPerSecond(timestamp.getUnit()) * SECONDS_PER_DAY;
        yield row ->
            Math.floorDiv(bytes.getLong(offset + Long.BYTES * row), unitsPerDay)
                < GREGORIAN_START_DAY;
      }
      default -> row -> bytes.getInt(offset + Integer.BYTES * row) < GREGORIAN_START_DAY;
    };
  }

  private static long getUnitsPerSecond(TimeUnit unit) {
    return Math.powExact(1000L, unit.getFlatbufID());
  }

  private static int countBuffers(Field field) {
    return TypeLayout.getTypeBufferCount(field.getType())
        + field.getChildren().stream().mapToInt(JdbcGuard::countBuffers).sum();
  }
}
