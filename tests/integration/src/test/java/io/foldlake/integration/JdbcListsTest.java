package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** List parameters of the {@code jdbc:foldlake://} driver. */
class JdbcListsTest extends JdbcClusterTest {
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
