package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ActionFailoverTest extends ScriptedClusterTest {
  private static final List<TableChange> CHANGES = List.of(TableChange.addColumn("x", "int8"));

  @Test
  void repeatsActionThatLostItsReply() {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    cluster.isActionLost = type -> type.equals("describe_table") && isFirst.getAndSet(false);
    assertThat(client.openTable("t").getTableId()).isEqualTo("1");
    assertThat(isFirst).isFalse();
  }

  @Test
  void neverReportsUpdateThatCanHaveTakenEffectAsRefused() {
    try (FoldlakeClient shortTimeoutClient = cluster.connectClient(Duration.ofMillis(50))) {
      Table handle = shortTimeoutClient.openTable("t");
      cluster.isActionLost =
          List.of("alter_table", "create_tag", "set_consumer", "drop_table", "list_tags")::contains;
      assertErrorCode(ErrorCode.COMMIT_UNKNOWN, () -> handle.alterTable(CHANGES));
      assertErrorCode(ErrorCode.COMMIT_UNKNOWN, () -> handle.createTag("tag", 1));
      assertErrorCode(ErrorCode.COMMIT_UNKNOWN, () -> handle.setConsumer("job", 1));
      assertErrorCode(ErrorCode.COMMIT_UNKNOWN, handle::dropTable);
      assertErrorCode(ErrorCode.TEMPORARILY_REFUSED, handle::listTags);

      cluster.isActionLost = "describe_table"::equals;
      assertErrorCode(ErrorCode.COMMIT_UNKNOWN, () -> handle.alterTable(CHANGES));
    }
  }

  @Test
  void reportsUnknownOutcomeWhenTheRetryOfAnUpdateIsRefused() {
    for (String code : List.of("TABLE_NOT_FOUND", "UNAUTHENTICATED")) {
      for (Runnable update :
          List.<Runnable>of(() -> table.alterTable(CHANGES), () -> table.restoreTable(1))) {
        List<String> types = List.of("alter_table", "restore_table");
        AtomicBoolean isFirst = new AtomicBoolean(true);
        cluster.isActionLost = type -> types.contains(type) && isFirst.getAndSet(false);
        cluster.findActionError = type -> types.contains(type) ? code + ": refused" : null;
        assertErrorCode(ErrorCode.COMMIT_UNKNOWN, update::run);
        assertErrorCode(ErrorCode.valueOf(code), update::run);
      }
    }
  }

  @Test
  void reportsUnknownOutcomeOfRecoveryThatLostItsReply() {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    cluster.isActionLost = type -> type.equals("recover_tables") && isFirst.getAndSet(false);
    assertThat(client.recoverTables(true, true)).isEmpty();
    isFirst.set(true);
    assertErrorCode(ErrorCode.COMMIT_UNKNOWN, () -> client.recoverTables(false, true));
    assertThat(client.recoverTables(false, true)).isEmpty();
  }

  @Test
  void dropsATableWhoseManifestIsUnavailable() {
    List<String> types = new CopyOnWriteArrayList<>();
    cluster.findActionError =
        type -> {
          types.add(type);
          return type.equals("describe_table") ? "DATA_UNAVAILABLE: no manifest" : null;
        };
    client.dropTable("t");
    assertThat(types).contains("drop_table");
  }

  @Test
  void refusesUpdateThatReachedNoGateway() throws IOException {
    cluster.gateways.get(0).proxy.close();
    ClientOptions options =
        ClientOptions.forEndpoints(List.of(cluster.gateways.get(0).proxy.getEndpoint()))
            .withRetryTimeout(Duration.ofMillis(50));
    try (FoldlakeClient unconnected = FoldlakeClient.connectTo(options)) {
      assertErrorCode(ErrorCode.TEMPORARILY_REFUSED, () -> unconnected.drainNode("n0"));
    }
  }
}
