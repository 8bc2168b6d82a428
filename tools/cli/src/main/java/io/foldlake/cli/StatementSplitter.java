package io.foldlake.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the semicolons that end SQL statements, outside quotes and comments. */
final class StatementSplitter {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<comment>--[^\\r\\n]*+)|/\\*"
              + "|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?|'[^']*+'?|\"[^\"]*+\"?"
              + "|(?<tag>\\$(?:[A-Za-z_]\\w*+)?\\$).*?(?:\\k<tag>|\\z)|\\w++|\\S",
          Pattern.DOTALL);
  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");

  /** The complete statements of a text, and the start of the next one, which can be empty. */
  record Statements(List<String> complete, String remainder) {}

  private StatementSplitter() {}

  static Statements splitStatements(String text) {
    List<String> statements = new ArrayList<>();
    int start = -1;
    Matcher token = TOKEN.matcher(text);
    for (int offset = 0; token.find(offset); ) {
      offset = token.end();
      if (token.group().equals("/*")) {
        offset = findCommentEnd(text, token.start());
        if (offset < 0) {
          return new Statements(statements, text.substring(start < 0 ? token.start() : start));
        }
      } else if (token.group().equals(";")) {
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

  /** Returns the offset after the block comment at {@code start}, or -1. Such comments nest. */
  private static int findCommentEnd(String text, int start) {
    Matcher delimiter = COMMENT_DELIMITER.matcher(text).region(start, text.length());
    for (int depth = 0; delimiter.find(); ) {
      depth += delimiter.group().equals("/*") ? 1 : -1;
      if (depth == 0) {
        return delimiter.end();
      }
    }
    return -1;
  }
}
