package io.foldlake.sql;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.foldlake.common.FoldlakeException;

/**
 * The literals that a value of a parameter's declared type can stand for, with different results.
 */
@JsonFormat(shape = JsonFormat.Shape.NUMBER)
public enum ParameterAmbiguity {
  NONE(""),

  /** The JDBC driver sends a date, time or timestamp as its number of days or milliseconds. */
  NUMBER_OR_TEMPORAL("a number or a date; write it with a cast such as ?::INTEGER or ?::DATE"),

  /** 2 and 2.0 are the same double, but {@code 3 // 2} is 1 and {@code 3 // 2.0} is 1.5. */
  INTEGER_OR_DECIMAL(
      "an integer or a number with a fraction of 0, which // divides differently; write it as ?::BIGINT or ?::DOUBLE"),

  /** The two differ if the statement's time zone is not UTC. */
  LOCAL_OR_INSTANT("a local time or an instant; write it as ?::TIMESTAMP or ?::TIMESTAMPTZ");

  private final String description;

  ParameterAmbiguity(String description) {
    this.description = description;
  }

  /** Throws INVALID_ARGUMENT unless {@code value} stands for only one of the literals. */
  void checkValue(String name, Object value) {
    if (this != NONE && !(value instanceof Double number && number % 1 != 0)) {
      throw FoldlakeException.invalidArgument("parameter=%s can be %s", name, description);
    }
  }
}
