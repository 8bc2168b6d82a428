package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.transfer.options.ImportOptions.DateOrder;
import io.foldlake.transfer.value.TemporalText;
import java.util.List;
import java.util.Set;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Chooses the columns of a new table from the Kafka Connect schema of change events. */
public final class DebeziumTypes {
  static final String CONNECT = "org.apache.kafka.connect.data.";
  static final String TIME = "io.debezium.time.";

  private static final int MAX_DECIMAL_PRECISION = 38;
  private static final int UINT64_PRECISION = 20;

  /** The connectors of databases whose timestamps can have more than six fractional digits. */
  private static final Set<String> NANOSECOND_CONNECTORS = Set.of("sqlserver", "oracle", "db2");

  private DebeziumTypes() {}

  /** Returns the columns of the first of {@code events}. */
  public static Schema inferSchema(List<DebeziumEvent> events) {
    return new Schema(
        events.getFirst().fields().entrySet().stream()
            .map(field -> Field.nullable(field.getKey(), getType(field.getValue(), events)))
            .toList());
  }

  /** Returns the column type for a Kafka Connect schema. What has no such type is a string. */
  private static ArrowType getType(JsonNode field, List<DebeziumEvent> events) {
    int precision = field.at("/parameters/connect.decimal.precision").asInt();
    int scale = field.at("/parameters/scale").asInt();
    return switch (field.path("name").asText()) {
      case CONNECT + "Decimal" ->
          precision >= Math.max(1, scale) && precision <= MAX_DECIMAL_PRECISION && scale >= 0
              ? new ArrowType.Decimal(precision, scale, 128)
              : ArrowType.Utf8.INSTANCE;
      case CONNECT + "Date", TIME + "Date", TIME + "IsoDate", TIME + "StructuredDate" ->
          new ArrowType.Date(DateUnit.DAY);
      case CONNECT + "Timestamp", TIME + "Timestamp" ->
          new ArrowType.Timestamp(TimeUnit.MILLISECOND, null);
      case TIME + "MicroTimestamp" -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
      case TIME + "NanoTimestamp" -> new ArrowType.Timestamp(TimeUnit.NANOSECOND, null);
      case TIME + "IsoTimestamp", TIME + "StructuredTimestamp" ->
          new ArrowType.Timestamp(chooseUnit(field, events), null);
      case TIME + "ZonedTimestamp", TIME + "StructuredZonedTimestamp" ->
          new ArrowType.Timestamp(chooseUnit(field, events), "UTC");
      case CONNECT + "Time", TIME + "Time", TIME + "MicroTime", TIME + "NanoTime" ->
          ArrowType.Utf8.INSTANCE;
      default ->
          isUnsignedLong(field)
              ? new ArrowType.Decimal(UINT64_PRECISION, 0, 128)
              : getPhysicalType(field.path("type").asText());
    };
  }

  /** Returns the column's type in the source, or "" unless the connector propagates it. */
  static String getSourceType(JsonNode field) {
    return field.path("parameters").path("__debezium.source.column.type").asText();
  }

  /** Under {@code bigint.unsigned.handling.mode=long}, a value from 2^63 is sent as negative. */
  static boolean isUnsignedLong(JsonNode field) {
    String sourceType = getSourceType(field);
    return field.path("type").asText().equals("int64")
        && (sourceType.startsWith("BIGINT UNSIGNED") || sourceType.equals("SERIAL"));
  }

  private static ArrowType getPhysicalType(String name) {
    return switch (name) {
      case "boolean" -> ArrowType.Bool.INSTANCE;
      case "int8", "int16", "int32", "int64" ->
          new ArrowType.Int(Integer.parseInt(name.substring("int".length())), true);
      case "float" -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case "double" -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case "bytes" -> ArrowType.Binary.INSTANCE;
      default -> ArrowType.Utf8.INSTANCE;
    };
  }

  /**
   * Chooses the unit of a timestamp whose schema names none. Nanoseconds end in the year 2262, so
   * neither unit holds every value of the other.
   */
  private static TimeUnit chooseUnit(JsonNode field, List<DebeziumEvent> events) {
    boolean fitsNanoseconds = true;
    for (DebeziumEvent event : events) {
      JsonNode value = event.after().path(field.path("field").asText());
      TemporalText time = TemporalText.parseText(value.asText(), DateOrder.DMY);
      if ((time != null ? time.getNanoOfSecond() : value.path("nanos").asInt()) % 1000 != 0) {
        return TimeUnit.NANOSECOND;
      }
      fitsNanoseconds &= time == null || time.fitsNanoseconds();
    }
    String connector = events.getFirst().source().path("connector").asText();
    return fitsNanoseconds && NANOSECOND_CONNECTORS.contains(connector)
        ? TimeUnit.NANOSECOND
        : TimeUnit.MICROSECOND;
  }
}
