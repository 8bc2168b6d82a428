package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Field;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Results with names around the 32,767 bytes that Arrow's C data importer reads. */
@Timeout(120)
class LongColumnNameTest {
  @Test
  void returnsNamesOfAnyLength(@TempDir Path spillDirectory) {
    var limits =
        new SqlLimits(
            new SqlLimits.Budget(64 << 20, 256 << 20, 1),
            spillDirectory,
            1,
            1,
            Duration.ofMinutes(1),
            ProcessMemory.UNLIMITED,
            () -> 1L << 40);
    try (var scheduler = new SystemScheduler();
        var engine = new SqlEngine(null, scheduler, limits)) {
      assertThat(runQuery(engine, "SELECT length('" + "x".repeat(33_000) + "')").values)
          .containsExactly("33000");
      for (String name : List.of("x".repeat(32_766), "x".repeat(32_767), "é".repeat(20_000))) {
        String sql = "SELECT 1 AS \"%s\", [{\"%s\": 2}] AS nested".formatted(name, name);
        List<Field> fields = runQuery(engine, sql).schema.join().getFields();
        assertThat(fields).extracting(Field::getName).containsExactly(name, "nested");
        assertThat(fields.getLast().getChildren().getFirst().getChildren())
            .extracting(Field::getName)
            .containsExactly(name);
      }
    }
  }

  private static CollectingSink runQuery(SqlEngine engine, String sql) {
    var sink = new CollectingSink();
    Futures.join(engine.executeQuery(null, QueryCaller.ROOT, sql, List.of(), sink));
    return sink;
  }
}
