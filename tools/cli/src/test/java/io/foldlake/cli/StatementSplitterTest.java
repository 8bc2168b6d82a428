package io.foldlake.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementSplitterTest {
  @Test
  void splitsOnlyOutsideQuotesAndComments() {
    var statements =
        StatementSplitter.splitStatements(
            "-- it's; first\nSELECT 'a;''b', \"c;\" /* ; */;; SELECT $x$;$x$, E'\\';', $1; SELECT 'open;");
    assertThat(statements.complete())
        .containsExactly("SELECT 'a;''b', \"c;\" /* ; */", "SELECT $x$;$x$, E'\\';', $1");
    assertThat(statements.remainder()).isEqualTo("SELECT 'open;");
    assertThat(StatementSplitter.splitStatements("SELECT 1; -- done").remainder()).isEmpty();
  }

  @Test
  void skipsNestedComments() {
    var statements =
        StatementSplitter.splitStatements(
            "/* /* first */ SELECT 1; */ SELECT 2; /* open; SELECT 3;");
    assertThat(statements.complete()).containsExactly("SELECT 2");
    assertThat(statements.remainder()).isEqualTo("/* open; SELECT 3;");
  }
}
