package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A statement, and the time zone that a preceding {@code SET TimeZone} gives it. A gateway keeps
 * nothing between statements, so a client sends the two together.
 */
record ZonedStatement(@Nullable String timeZone, String statement) {
  private static final Pattern PREFIX =
      Pattern.compile(
          "\\s*+SET\\s++(?:TimeZone\\s*+(?:=|TO\\b)|TIME\\s++ZONE)\\s*+'([\\w/+:-]++)'\\s*+(?:;|\\z)",
          Pattern.CASE_INSENSITIVE);

  /** Throws INVALID_ARGUMENT for a setting without a statement. */
  static ZonedStatement parseText(String sql) {
    Matcher prefix = PREFIX.matcher(sql);
    if (!prefix.lookingAt()) {
      return new ZonedStatement(null, sql);
    }
    String statement = sql.substring(prefix.end());
    if (statement.isBlank()) {
      throw FoldlakeException.invalidArgument(
          "a gateway keeps no settings between statements; send SET TimeZone = '%s'; and the query as one text",
          prefix.group(1));
    }
    return new ZonedStatement(prefix.group(1), statement);
  }

  boolean isUtc() {
    return timeZone == null || timeZone.equalsIgnoreCase("UTC");
  }

  void applyTimeZone(Session session) {
    if (timeZone != null) {
      session.executeCommand("SET SESSION TimeZone = '" + timeZone + "'");
    }
  }
}
