package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** List parameters of the {@code jdbc:foldlake://} driver. */
class JdbcListsTest extends JdbcClusterTest {
  @Test
  void takesThirtyThousandKeysBesideOtherParameters() throws SQLException {
    assertThat(
            runQuery(
                "SELECT count(*), ? FROM range(100000) WHERE range = ANY(?) AND range >= ? AND now() > ?",
                "it's ?",
                LongStream.range(0, 30_000).map(key -> 5 * key).toArray(),
                10,
                Instant.EPOCH))
        .containsExactly("19998, it's ?");
  }

  @Test
  void takesAListOfAnyLengthAfterIn() throws SQLException {
    for (int elementCount : List.of(100, 101, 30_000)) {
      List<Long> keys =
          LongStream.range(0, elementCount).map(key -> 1_000_000 + 2 * key).boxed().toList();
      assertThat(
              runQuery(
                  "SELECT count_if(range IN ?), count_if(range NOT IN ?), count_if(range::VARCHAR IN ?) FROM range(999990, 1000100)",
                  keys,
                  keys,
                  keys.stream().map(String::valueOf).toList()))
          .containsExactly("50, 60, 50");
    }
  }

  @Test
  void keepsTheTypeAndValuesOfLongLists() throws SQLException {
    List<UUID> ids = IntStream.range(0, 30_000).mapToObj(index -> new UUID(1, index)).toList();
    assertThat(runQuery("SELECT ? = ANY(?)", ids.getLast(), ids)).containsExactly("true");
    List<Long> numbers = LongStream.range(-200, 0).map(Long::reverse).boxed().toList();
    assertThat(runQuery("SELECT typeof(list), list::VARCHAR FROM (SELECT ? AS list)", numbers))
        .containsExactly("BIGINT[], " + numbers);
  }

  @Test
  void keepsEachStringOfALongList() throws SQLException {
    List<String> texts =
        new ArrayList<>(
            Arrays.asList("", " a ", "NULL", null, "\\", "[a, b]", "\"", "{", "\\n", "\t"));
    IntStream.range(0, 500).forEach(index -> texts.add(index + "'\\$1 -- ?\"ü\n/*"));
    try (Connection connection = openConnection()) {
      assertThat((Object[]) readFirstRow(connection, "SELECT ?", texts).getArray(1).getArray())
          .containsExactlyElementsOf(texts);
    }
  }

  @Test
  void comparesAUuidColumnWithAnArrayOfThatTypeName() throws SQLException {
    UUID id = new UUID(1, 2);
    createTable("items", "id:uuid", List.of(id), List.of(new UUID(1, 3)));
    try (Connection connection = openConnection()) {
      for (Object element : List.of(id, id.toString())) {
        assertThat(
                runQuery(
                    "FROM items WHERE id = ANY(?)",
                    connection.createArrayOf("uuid", new Object[] {element, null})))
            .containsExactly(id.toString());
      }
    }
  }
}
