package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.QuerySummary;
import io.foldlake.client.SqlQuery;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lists and cancels a query through the other gateways of a secured cluster of processes. */
@Timeout(300)
class QueryManagementTest {
  private static final String ENDLESS_QUERY =
      "SELECT sum(range + (SELECT sum(hash(id)) FROM items))\nFROM range(1000000000000000)";

  @Test
  void showsAndCancelsQueryOnlyForItsTokenNameAndAdministrators(@TempDir Path directory)
      throws Exception {
    try (var cluster = new SecuredCluster(directory, 3, "1g")) {
      cluster.createTable("items", List.of(List.of(1, "a"), List.of(2, "b")));
      String aliceToken = createToken(cluster, "alice");
      String bobToken = createToken(cluster, "bob");
      try (var alice = FoldlakeClient.connectTo(cluster.createOptions(0, aliceToken));
          var remoteAlice =
              FoldlakeClient.connectTo(cluster.createOptions(1, createToken(cluster, "alice")));
          var bob = FoldlakeClient.connectTo(cluster.createOptions(1, bobToken));
          var query = SqlQuery.startQuery(alice, ENDLESS_QUERY, List.of())) {
        while (cluster.admin.listQueries().stream()
            .noneMatch(row -> row.elapsedMs() > 10_000 && row.inputRowCount() > 0)) {
          Thread.sleep(200);
        }
        QuerySummary listed = remoteAlice.listQueries().getFirst();
        String queryId = listed.queryId();
        assertThat(listed)
            .isEqualTo(
                new QuerySummary(
                    queryId, "n0", "alice", "running", listed.elapsedMs(), 2, ENDLESS_QUERY));
        assertThat(selectQueryIds(remoteAlice)).hasSize(2).contains(queryId);
        assertThat(fetchConsoleQueries(cluster, aliceToken)).contains(queryId);

        assertThat(bob.listQueries()).isEmpty();
        assertThat(fetchConsoleQueries(cluster, bobToken)).isEqualTo("{\"queries\":[]}");
        assertThat(selectQueryIds(bob)).hasSize(1).doesNotContain(queryId);
        assertThat(bob.cancelQuery(queryId)).isFalse();

        assertThat(remoteAlice.cancelQuery(queryId)).isTrue();
        assertThatThrownBy(query::readRow).hasMessageContaining("cancelled by token_name='alice'");
        assertThat(cluster.admin.cancelQuery(queryId)).isFalse();
        assertThat(cluster.readLog(0))
            .contains("slow query: query_id=" + queryId, "items))\\nFROM");

        try (var other = SqlQuery.startQuery(bob, ENDLESS_QUERY, List.of())) {
          assertThat(other.getSchema().getFields()).hasSize(1);
          assertThat(cluster.admin.cancelQuery(bob.listQueries().getFirst().queryId())).isTrue();
          assertThatThrownBy(other::readRow).hasMessageContaining("cancelled");
        }
      }
    }
  }

  private static String createToken(SecuredCluster cluster, String name) {
    return cluster.admin.createToken(name, Map.of("*", "read")).token();
  }

  private static String fetchConsoleQueries(SecuredCluster cluster, String token) throws Exception {
    return cluster.fetchPath("/console/api/queries", "Authorization", "Bearer " + token).body();
  }

  private static List<Object> selectQueryIds(FoldlakeClient client) throws TimeoutException {
    List<Object> queryIds = new ArrayList<>();
    try (var query = SqlQuery.startQuery(client, "SELECT query_id FROM queries()", List.of())) {
      while (query.readRow()) {
        queryIds.add(query.getValue(0));
      }
    }
    return queryIds;
  }
}
