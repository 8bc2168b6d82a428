package io.foldlake.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the semicolons that end SQL statements, outside quotes and comments. */
final class StatementSplitter {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<comment>--[^\\n]*+|/\\*.*?(?:\\*/|\\z))"
              + "|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?|'[^']*+'?|\"[^\"]*+\"?"
              + "|(?<tag>\\$(?:[A-Za-z_]\\w*+)?\\$).*?(?:\\k<tag>|\\z)|\\w++|\\S",
          Pattern.DOTALL);

  /** The complete statements of a text, and the start of the next one, which can be empty. */
  record Statements(List<String> complete, String remainder) {}

  private StatementSplitter() {}

  static Statements splitStatements(String text) {
    List<String> statements = new ArrayList<>();
    int start = -1;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      if (token.group().equals(";")) {
        if (start >= 0) {
          statements.add(text.substring(start, token.start()));
        }
        start = -1;
      } else if (start < 0 && token.group("comment") == null) {
        start = token.start();
      }
    }
    return new Statements(statements, start < 0 ? "" : text.substring(start));
  }
}
