package io.foldlake.jdbc;

import static io.foldlake.jdbc.SqlErrors.createUnsupportedError;
import static java.util.Map.entry;

import io.foldlake.common.FoldlakeException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Translates the scalar functions of {@code {fn ...}} escapes to DuckDB's dialect. */
final class EscapeFunctions {
  static final String NUMERIC_NAMES =
      "ABS,ACOS,ASIN,ATAN,ATAN2,CEILING,COS,COT,DEGREES,EXP,FLOOR,LOG,LOG10,MOD,PI,POWER,RADIANS,RAND,ROUND,SIGN,SIN,SQRT,TAN,TRUNCATE";
  static final String STRING_NAMES =
      "ASCII,CHAR,CHAR_LENGTH,CHARACTER_LENGTH,CONCAT,INSERT,LCASE,LEFT,LENGTH,LOCATE,LTRIM,OCTET_LENGTH,POSITION,REPEAT,REPLACE,RIGHT,RTRIM,SPACE,SUBSTRING,UCASE";
  static final String TEMPORAL_NAMES =
      "CURDATE,CURRENT_DATE,CURRENT_TIME,CURRENT_TIMESTAMP,CURTIME,DAYNAME,DAYOFMONTH,DAYOFWEEK,DAYOFYEAR,EXTRACT,HOUR,MINUTE,MONTH,MONTHNAME,NOW,QUARTER,SECOND,TIMESTAMPADD,TIMESTAMPDIFF,WEEK,YEAR";
  static final String SYSTEM_NAMES = "IFNULL";

  /** By name and argument count, the functions that DuckDB lacks or defines differently. */
  private static final Map<String, String> TEMPLATES =
      Map.ofEntries(
          entry("ATAN2/2", "atan2(%2$s, %1$s)"),
          entry("LOG/1", "ln(%s)"),
          entry("RAND/0", "random()"),
          entry("TRUNCATE/2", "trunc(%s, %s)"),
          entry("CHAR/1", "chr(%s)"),
          entry("CONCAT/2", "((%s) || (%s))"),
          entry(
              "INSERT/4", "(left(%1$s, (%2$s) - 1) || (%4$s) || substring(%1$s, (%2$s) + (%3$s)))"),
          entry("LENGTH/1", "length(rtrim(%s, ' '))"),
          entry("LOCATE/2", "instr(%2$s, %1$s)"),
          entry(
              "LOCATE/3",
              "(instr(substring(%2$s, %3$s), %1$s) + sign(instr(substring(%2$s, %3$s), %1$s)) * ((%3$s)::BIGINT - 1))"),
          entry("OCTET_LENGTH/1", "octet_length(encode(%s))"),
          entry("SPACE/1", "repeat(' ', %s)"),
          entry("CURDATE/0", "current_date"),
          entry("CURRENT_DATE/0", "current_date"),
          entry("CURTIME/0", "localtime"),
          entry("CURRENT_TIME/0", "localtime"),
          entry("CURRENT_TIMESTAMP/0", "now()"),
          entry("DAYOFWEEK/1", "(dayofweek(%s) + 1)"));

  /** The types of {@code CONVERT} whose JDBC name DuckDB lacks or takes for another type. */
  private static final Map<String, String> TYPE_NAMES =
      Map.of(
          "BIT",
          "BOOLEAN",
          "FLOAT",
          "DOUBLE",
          "LONGVARCHAR",
          "VARCHAR",
          "LONGNVARCHAR",
          "VARCHAR",
          "LONGVARBINARY",
          "BLOB");

  private EscapeFunctions() {}

  static String translateCall(String name, List<String> arguments) throws SQLException {
    // A template can repeat an argument, so nested calls grow exponentially.
    if (arguments.stream().mapToLong(String::length).sum() > SqlTemplate.MAX_LENGTH) {
      throw SqlErrors.convertFailure(
          FoldlakeException.limitExceeded(
              "the arguments of function=%s exceed length=%d", name, SqlTemplate.MAX_LENGTH));
    }
    String signature = name.toUpperCase(Locale.ROOT) + "/" + arguments.size();
    return switch (signature) {
      case "CONVERT/2" ->
          "CAST(%s AS %s)".formatted(arguments.get(0), translateType(arguments.get(1)));
      case "TIMESTAMPADD/3" ->
          "((%s) + INTERVAL (%s) %s)"
              .formatted(arguments.get(2), arguments.get(1), translateUnit(arguments.get(0)));
      case "TIMESTAMPDIFF/3" ->
          "date_sub('%s', %s, %s)"
              .formatted(translateUnit(arguments.get(0)), arguments.get(1), arguments.get(2));
      default ->
          TEMPLATES.containsKey(signature)
              ? TEMPLATES.get(signature).formatted(arguments.toArray())
              : name + "(" + String.join(",", arguments) + ")";
    };
  }

  private static String translateType(String argument) throws SQLException {
    String name = argument.strip().toUpperCase(Locale.ROOT).replaceFirst("^SQL_", "");
    if (name.equals("DECIMAL") || name.equals("NUMERIC")) {
      throw SqlTemplate.createSyntaxError(
          "CONVERT to type="
              + name
              + " would round to 3 fractional digits; write DECIMAL(precision, scale)");
    }
    return TYPE_NAMES.getOrDefault(name, name);
  }

  private static String translateUnit(String argument) throws SQLException {
    String unit = argument.strip().toUpperCase(Locale.ROOT).replaceFirst("^SQL_TSI_", "");
    if (!unit.matches("SECOND|MINUTE|HOUR|DAY|WEEK|MONTH|QUARTER|YEAR")) {
      throw createUnsupportedError(
          "interval=" + argument.strip() + "; use one from SQL_TSI_SECOND to SQL_TSI_YEAR");
    }
    return unit;
  }
}
