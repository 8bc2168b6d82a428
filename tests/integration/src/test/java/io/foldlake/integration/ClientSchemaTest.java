package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.Filter;
import io.foldlake.client.FollowRequest;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Java handles whose table has changed since they were opened. */
class ClientSchemaTest extends RunningClusterTest {
  @Override
  int getNodeCount() {
    return 1;
  }

  @Test
  void refusesTextForABinaryColumnAlsoIfTheHandleDoesNotKnowIt() {
    Table stale = CounterTable.createTable(client, "codes", Map.of());
    Table current = client.openTable("codes");
    long snapshotId = current.alterTable(List.of(TableChange.addColumn("code", "binary")));
    List<Filter> filters = List.of(new Filter("code", "=", "CORK"));
    ChangelogRequest changes = ChangelogRequest.startAfter(0).withSchemaSnapshotId(snapshotId);

    for (Table table : List.of(current, stale)) {
      for (Runnable read :
          List.<Runnable>of(
              () -> table.openScanner(ScanRequest.ALL_ROWS.withFilters(filters)).close(),
              () -> table.openChangelogReader(changes.withFilters(filters)).close(),
              () ->
                  table
                      .openFollower(FollowRequest.startAt("job", null).withFilters(filters))
                      .close())) {
        assertThatThrownBy(read::run).hasMessageContaining("a String cannot filter column=code");
      }
    }
  }

  @Test
  void commitsAPositionAfterTheRenameOfAKeyColumn() {
    Table table = CounterTable.createTable(client, "positions", Map.of());
    try (TableWriter writer = table.resumeWriter("job")) {
      table.alterTable(List.of(TableChange.renameColumn("id", "renamed")));
      writer.commitPosition("b");
    }
    assertThat(table.describeWriter("job").sourcePosition()).isEqualTo("b");
  }
}
