package io.foldlake.jdbc;

import static io.foldlake.jdbc.SqlErrors.createUnsupportedError;

import io.foldlake.common.FoldlakeException;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A statement whose JDBC escapes are translated and whose parameters are numbered.
 *
 * @param text has each parameter as its number between NUL characters
 */
record SqlTemplate(String text, int parameterCount) {
  static final int MAX_LENGTH = 1 << 21;
  private static final int MAX_NESTING_DEPTH = 200;
  private static final Pattern PARAMETER = Pattern.compile("\0(\\d++)\0");

  /** A brace that starts no escape belongs to a struct or map. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          e'(?:[^'\\\\]++|\\\\.|'')*+' | '[^']*+' | "[^"]*+" | --[^\\r\\n]*+ | /\\*
          | (?<tag>\\$(?:[\\p{L}_][\\p{L}\\w]*+)?\\$) .*? (?:\\k<tag>|\\z)
          | [?$](?<number>[1-9]\\d{0,5}+)(?!\\d) | \\?\\d++
          | \\{\\s*+(?<escape>
              (?:d|ts|t)(?=\\s*+') | escape(?=\\s*+['?]) | limit(?=\\s++[\\d?$])
              | (?:fn|oj|call)(?=\\s++[\\p{L}_"({]) | \\?(?=\\s*+=\\s*+call\\b))
          | [\\w\\P{ASCII}][\\w$\\P{ASCII}]*+ | .
          """,
          Pattern.CASE_INSENSITIVE | Pattern.COMMENTS | Pattern.DOTALL);

  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");
  private static final Pattern FUNCTION_START = Pattern.compile("\\s*+(\\w++)\\s*+(\\()?");

  static SqlTemplate parseSql(String sql) throws SQLException {
    if (sql.indexOf(0) >= 0) {
      throw createSyntaxError("the statement has a NUL character at index=" + sql.indexOf(0));
    }
    var parser = new Parser(sql);
    String text = parser.translateUntil("");
    return new SqlTemplate(text, parser.parameterCount);
  }

  /** Returns the statement with the parameters {@code $1}, {@code $2} and so on. */
  String formatSql() {
    return formatSql(
        IntStream.rangeClosed(1, parameterCount).mapToObj(number -> "$" + number).toList());
  }

  /** Returns the statement with an expression for each parameter. */
  String formatSql(List<String> expressions) {
    return PARAMETER
        .matcher(text)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                " " + expressions.get(Integer.parseInt(match.group(1)) - 1) + " "));
  }

  static SQLException createSyntaxError(String message) {
    return new SQLSyntaxErrorException(message, "42000");
  }

  private static final class Parser {
    private final String sql;
    private final Matcher token;
    private int offset;
    private int depth;
    private int parameterCount;

    Parser(String sql) {
      this.sql = sql;
      token = TOKEN.matcher(sql);
    }

    String translateUntil(String terminator) throws SQLException {
      return String.join(",", translateList(terminator));
    }

    /**
     * Consumes comma-separated items and {@code terminator}, which is empty for the end of the
     * text.
     */
    private List<String> translateList(String terminator) throws SQLException {
      if (++depth > MAX_NESTING_DEPTH) {
        throw SqlErrors.convertFailure(
            FoldlakeException.limitExceeded(
                "the statement has a bracket_depth above %d", MAX_NESTING_DEPTH));
      }
      int startOffset = offset;
      List<String> items = new ArrayList<>();
      var item = new StringBuilder();
      for (String text = readToken(); !text.equals(terminator); text = readToken()) {
        if (text.isEmpty()) {
          throw createSyntaxError(
              "the bracket before index=" + startOffset + " has no closing " + terminator);
        } else if (text.equals(",")) {
          items.add(item.toString());
          item.setLength(0);
        } else {
          item.append(translateToken(text));
        }
      }
      items.add(item.toString());
      depth--;
      return items;
    }

    private String readToken() {
      if (!token.region(offset, sql.length()).lookingAt()) {
        return "";
      }
      offset = token.end();
      return token.group();
    }

    private String translateToken(String text) throws SQLException {
      if (token.group("escape") != null) {
        return " " + translateEscape(token.group("escape").toLowerCase(Locale.ROOT)) + " ";
      }
      if (token.group("number") != null) {
        return addParameter(Integer.parseInt(token.group("number")));
      }
      return switch (text) {
        case "?" -> addParameter(parameterCount + 1);
        case "(" -> "(" + translateUntil(")") + ")";
        case "[" -> "[" + translateUntil("]") + "]";
        case "{" -> "{" + translateUntil("}") + "}";
        case "/*" -> text + readComment();
        default -> text;
      };
    }

    private String addParameter(int number) {
      parameterCount = Math.max(parameterCount, number);
      return "\0" + number + "\0";
    }

    /** Block comments nest. */
    private String readComment() throws SQLException {
      int startOffset = offset;
      Matcher delimiter = COMMENT_DELIMITER.matcher(sql);
      for (int openCount = 1; openCount > 0; offset = delimiter.end()) {
        if (!delimiter.find(offset)) {
          throw createSyntaxError("the comment before index=" + startOffset + " has no end");
        }
        openCount += delimiter.group().equals("/*") ? 1 : -1;
      }
      return sql.substring(startOffset, offset);
    }

    private String translateEscape(String keyword) throws SQLException {
      if (keyword.equals("fn")) {
        return translateFunction();
      }
      String body = translateUntil("}");
      return switch (keyword) {
        case "d" -> "DATE " + body;
        case "t", "ts" ->
            (keyword.equals("t") ? "TIME" : "TIMESTAMP")
                + (body.matches("(?s).*\\.\\d{6}0*+[1-9].*") ? "_NS " : " ")
                + body;
        case "escape", "limit" -> keyword + " " + body;
        case "oj" -> body;
        default -> throw createUnsupportedError("stored procedures");
      };
    }

    private String translateFunction() throws SQLException {
      Matcher start = FUNCTION_START.matcher(sql).region(offset, sql.length());
      if (start.lookingAt()) {
        offset = start.end();
        List<String> arguments = start.group(2) == null ? List.of() : translateList(")");
        if (translateUntil("}").isBlank()) {
          return EscapeFunctions.translateCall(
              start.group(1),
              arguments.size() == 1 && arguments.get(0).isBlank() ? List.of() : arguments);
        }
      }
      throw createSyntaxError(
          "the escape at index="
              + start.regionStart()
              + " is not of the form {fn name(arguments)}");
    }
  }
}
