package io.foldlake.sql;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.sql.ParameterInference.Occurrence;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives timestamp parameters the types that their statement expects, without changing its result.
 */
final class TimestampParameters {
  private static final String TIME_NANOS = "TIME_NS";
  private static final String LOCAL = "TIMESTAMP";
  private static final String LOCAL_NANOS = "TIMESTAMP_NS";
  private static final String INSTANT = "TIMESTAMP WITH TIME ZONE";
  private static final String INSTANT_NANOS = "TIMESTAMPTZ_NS";

  private TimestampParameters() {}

  /**
   * Throws INVALID_ARGUMENT if a value has a {@link QueryParameter#localText} that differs from its
   * instant, and the admitted {@code statement} accepts both.
   */
  static List<QueryParameter> resolveValues(
      Session session, String statement, List<QueryParameter> values) {
    if (values.stream().noneMatch(TimestampParameters::isResolvable)) {
      return values;
    }
    List<String> names = session.getParameterNames(statement);
    if (names.size() != values.size()) {
      // The execution reports the wrong count.
      return values;
    }
    var inference = new ParameterInference(session, statement);
    Map<TokenSpan, UnaryOperator<String>> literals = new HashMap<>();
    List<QueryParameter> resolved = new ArrayList<>(values);
    List<Integer> unresolvedIndexes = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      QueryParameter value = values.get(index);
      List<Occurrence> occurrences = inference.getOccurrences(names.get(index));
      if (isResolvable(value)
          && !occurrences.stream().allMatch(TimestampParameters::acceptsAnyInstant)) {
        unresolvedIndexes.add(index);
      } else {
        // Commit times have no nanoseconds.
        QueryParameter literal =
            isResolvable(value) ? roundNanoseconds(value, RoundingMode.FLOOR) : value;
        resolved.set(index, literal);
        occurrences.forEach(
            occurrence -> literals.put(occurrence.span(), _ -> literal.formatLiteral()));
      }
    }
    String probe = TokenSpan.replaceSpans(StatementGuard.removeExplain(statement), literals);
    // Only a value with a local time cannot do without the expected type.
    Map<String, String> types =
        values.stream().anyMatch(value -> value.localText() != null)
            ? session.inferParameterTypes(probe)
            : ParameterInference.tryBind(session, probe).orElse(Map.of());
    for (int index : unresolvedIndexes) {
      String name = names.get(index);
      ColumnType expectedType = SqlTypes.parseTypeName(types.getOrDefault(name, "VARCHAR"));
      resolved.set(
          index,
          matchPrecision(
              selectLocalOrInstant(name, values.get(index), expectedType),
              expectedType,
              inference.getOccurrences(name)));
    }
    return resolved;
  }

  private static boolean isResolvable(QueryParameter value) {
    return value.text() != null
        && List.of(TIME_NANOS, LOCAL_NANOS, INSTANT, INSTANT_NANOS).contains(value.typeName());
  }

  private static boolean acceptsAnyInstant(Occurrence occurrence) {
    String operator = occurrence.parent().path("type").asText();
    return (occurrence.context().isPosition() && !operator.equals("OPERATOR_CAST"))
        || operator.matches("OPERATOR_IS_(NOT_)?NULL");
  }

  private static boolean isDateOrTimestamp(ColumnType type) {
    return type.kind() == Kind.TIMESTAMP || type.kind() == Kind.DATE;
  }

  private static QueryParameter selectLocalOrInstant(
      String name, QueryParameter value, ColumnType expectedType) {
    if (value.localText() == null || expectedType.timeZone() != null) {
      return value;
    }
    if (isDateOrTimestamp(expectedType)) {
      return new QueryParameter(
          value.typeName().equals(INSTANT_NANOS) ? LOCAL_NANOS : LOCAL, value.localText());
    }
    if (Execution.getCurrentExecution().isUtc() && (value.localText() + "Z").equals(value.text())) {
      return value;
    }
    throw FoldlakeException.invalidArgument(
        "parameter=$%s can be the local time %.40s or the instant %.40s; write it as ?::TIMESTAMP or ?::TIMESTAMPTZ, or set a LocalDateTime or an Instant",
        name, value.localText(), value.text());
  }

  /**
   * DuckDB cannot order instants of different precisions, and would convert a column of local times
   * to nanoseconds, which end in the year 2262. So a bound is rounded to the microsecond, in the
   * direction that keeps the comparison's result.
   */
  private static QueryParameter matchPrecision(
      QueryParameter value, ColumnType expectedType, List<Occurrence> occurrences) {
    if (expectedType.scale() == 9) {
      return value.typeName().equals(INSTANT) && expectedType.timeZone() != null
          ? new QueryParameter(INSTANT_NANOS, value.text())
          : value;
    }
    List<RoundingMode> modes =
        occurrences.stream().map(TimestampParameters::selectRounding).distinct().toList();
    boolean isTemporal = isDateOrTimestamp(expectedType) || expectedType.kind() == Kind.TIME;
    return isTemporal && modes.size() == 1 ? roundNanoseconds(value, modes.getFirst()) : value;
  }

  private static QueryParameter roundNanoseconds(QueryParameter value, RoundingMode mode) {
    if (!value.typeName().endsWith("_NS") || mode == RoundingMode.UNNECESSARY) {
      return value;
    }
    String text = requireNonNull(value.text());
    int addedNanos = mode == RoundingMode.CEILING ? 999 : 0;
    try {
      if (value.typeName().equals(TIME_NANOS)) {
        long micros = (LocalTime.parse(text).toNanoOfDay() + addedNanos) / 1000;
        return micros == TimeUnit.DAYS.toMicros(1)
            ? new QueryParameter("TIME", "24:00:00")
            : QueryParameter.createParameter(ColumnType.of(Kind.TIME), micros);
      }
      boolean isLocal = value.typeName().equals(LOCAL_NANOS);
      String rounded =
          Instant.parse(isLocal ? text + "Z" : text)
              .plusNanos(addedNanos)
              .truncatedTo(ChronoUnit.MICROS)
              .toString();
      return isLocal
          ? new QueryParameter(LOCAL, rounded.replace("Z", ""))
          : new QueryParameter(INSTANT, rounded);
    } catch (DateTimeParseException _) {
      throw FoldlakeException.invalidArgument(
          "parameter value=%.100s is not in the ISO 8601 form of type=%s",
          value.text(), value.typeName());
    }
  }

  /** Returns UNNECESSARY unless the parameter is a bound. */
  private static RoundingMode selectRounding(Occurrence occurrence) {
    String operand =
        Stream.of("left", "right", "lower", "upper")
            .filter(name ->
                TokenSpan.locateNode(occurrence.parent().path(name)).equals(occurrence.span()))
            .findFirst()
            .orElse("");
    return switch (occurrence.parent().path("type").asText() + " " + operand) {
      case "COMPARE_LESSTHAN right",
          "COMPARE_GREATERTHANOREQUALTO right",
          "COMPARE_GREATERTHAN left",
          "COMPARE_LESSTHANOREQUALTO left",
          "COMPARE_BETWEEN lower" ->
          RoundingMode.CEILING;
      case "COMPARE_LESSTHAN left",
          "COMPARE_GREATERTHANOREQUALTO left",
          "COMPARE_GREATERTHAN right",
          "COMPARE_LESSTHANOREQUALTO right",
          "COMPARE_BETWEEN upper" ->
          RoundingMode.FLOOR;
      default -> RoundingMode.UNNECESSARY;
    };
  }
}
