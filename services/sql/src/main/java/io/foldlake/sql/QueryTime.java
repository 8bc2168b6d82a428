package io.foldlake.sql;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Makes a statement's {@code now()} the time at which its tables are read. DuckDB would take the
 * start of the last transaction, which is unrelated to their snapshots.
 */
final class QueryTime {
  /** A match that is no call only costs time. */
  private static final Pattern TIME_FUNCTION =
      Pattern.compile(
          "(?i)\\b(?:now|ago|(?:(?:get_)?current_(?:local)?|local|transaction_)time(?:stamp)?)\\b");

  /** A session's macros hide DuckDB's functions, also from keywords such as localtimestamp. */
  private static final Map<String, String> DERIVED_MACROS =
      Map.of(
          "get_current_timestamp", "now()",
          "transaction_timestamp", "now()",
          "current_localtimestamp", "now()::TIMESTAMP",
          "current_localtime", "now()::TIMESTAMP::TIME",
          "get_current_time", "now()::TIMETZ",
          "current_date", "now()::DATE",
          "today", "now()::DATE");

  private QueryTime() {}

  static boolean hasMacro(String functionName) {
    return functionName.equals("now") || DERIVED_MACROS.containsKey(functionName);
  }

  /** Has the node fix the time, if the admitted {@code statement} can read it. */
  static void fixTime(
      Execution execution, Session session, String statement, List<QueryParameter> parameters) {
    if (!TIME_FUNCTION.matcher(statement).find()) {
      return;
    }
    try {
      // The time depends on the tables, which planning names to the node.
      session.readTextRows("EXPLAIN " + StatementGuard.removeExplain(statement), parameters);
    } catch (FoldlakeException e) {
      // The statement itself gives an error that quotes the user's text.
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      execution.checkNotFailed();
    }
    ProcessMessage.Time time =
        execution.callNode(
            new ProcessMessage.FixTime(execution.getQueryId()), ProcessMessage.Time.class);
    createMacro(session, "now", "TIMESTAMPTZ '" + Instant.ofEpochMilli(time.timeMillis()) + "'");
    DERIVED_MACROS.forEach((name, expression) -> createMacro(session, name, expression));
  }

  private static void createMacro(Session session, String name, String expression) {
    session.executeCommand("CREATE TEMPORARY MACRO \"%s\"() AS %s".formatted(name, expression));
  }
}
