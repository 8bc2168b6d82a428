package io.foldlake.sql;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Hides {@code date_trunc} from DuckDB's DateTruncSimplificationRule, which cannot be disabled
 * alone, where that rule replaces a comparison with a wrong range of the column. See
 * journal/bug-sql-date-trunc.md.
 */
final class DateTruncMacros {
  /** A match that is no call only costs time. */
  private static final Pattern ANY_CALL = Pattern.compile("(?i)date_?trunc");

  /** In UTC, the rule is correct for these parts with every type. */
  private static final Pattern POSSIBLE_SUB_DAY_CALL =
      Pattern.compile(ANY_CALL + "(?!\\s*+\\(\\s*+'(?:day|week|month|quarter|year)'\\s*+,)");

  /** The rule would cast its bounds to DATE. It still applies to a column of the result's type. */
  private static final String CALL_WITH_CAST =
      "system.main.date_trunc(part, cast_to_type(\"timestamp\", system.main.date_trunc(part, \"timestamp\")))";

  /** The rule's bounds are wrong where a time zone's offset changes. It does not match a list. */
  private static final String CALL_IN_LIST = "[system.main.date_trunc(part, \"timestamp\")][1]";

  private DateTruncMacros() {}

  /** Creates the macros that {@code statement} needs. They change no name or type of its result. */
  static void createMacros(Session session, String statement, boolean isUtc) {
    if (!(isUtc ? POSSIBLE_SUB_DAY_CALL : ANY_CALL).matcher(statement).find()) {
      return;
    }
    for (String name : List.of("date_trunc", "datetrunc")) {
      session.executeCommand(
          "CREATE TEMPORARY MACRO %s(part, \"timestamp\") AS %s"
              .formatted(name, isUtc ? CALL_WITH_CAST : CALL_IN_LIST));
    }
  }
}
