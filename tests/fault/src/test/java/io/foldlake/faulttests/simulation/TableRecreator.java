package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Creates, writes, reads and drops a second table under one name. Nothing of one table id may show
 * in the next.
 */
final class TableRecreator {
  private static final String NAME = "scratch";

  private final SimulatedCluster cluster;
  private final SimulatedTable simulatedTable;
  private final List<String> droppedTableIds = new ArrayList<>();

  TableRecreator(SimulatedCluster cluster, SimulatedTable simulatedTable) {
    this.cluster = cluster;
    this.simulatedTable = simulatedTable;
  }

  List<String> getDroppedTableIds() {
    return droppedTableIds;
  }

  void recreateTable() {
    callGateway(
        ErrorCode.TABLE_EXISTS,
        service -> service.createTable(NAME, simulatedTable.createDefinition(2, Map.of())));
    String tableId =
        callGateway(
            ErrorCode.TABLE_NOT_FOUND, service -> service.openTable(NAME, null).getTableId());
    if (tableId == null) {
      return;
    }
    assertThat(droppedTableIds).as("the ids of dropped tables").doesNotContain(tableId);
    // Every table gets the same sequence with other rows, so a writer history that outlived its
    // table would refuse it.
    long key = tableId.hashCode();
    List<History.Operation> operations = List.of(new History.Operation(key, tableId));
    CommitResult result =
        callGateway(
            ErrorCode.TABLE_NOT_FOUND,
            service ->
                Futures.join(
                    simulatedTable.submitCommit(
                        service.openTable(NAME, tableId), "writer", 1, operations)));
    Map<Long, String> rows =
        callGateway(
            ErrorCode.TABLE_NOT_FOUND,
            service -> {
              try (SnapshotReader reader = service.openTable(NAME, tableId).openSnapshot(null)) {
                return simulatedTable.scanRows(reader);
              }
            });
    if (rows != null && (result != null || !rows.isEmpty())) {
      assertThat(rows).as("the rows of tableId=%s", tableId).isEqualTo(Map.of(key, tableId));
    }
    var _ =
        cluster.startTask(() ->
            callGateway(
                ErrorCode.TABLE_NOT_FOUND,
                service ->
                    Futures.join(
                        simulatedTable.submitCommit(
                            service.openTable(NAME, tableId), null, 0, operations))));
    if (callGateway(
            ErrorCode.TABLE_NOT_FOUND,
            service -> {
              service.getCoordinator().dropTable(tableId);
              return true;
            })
        != null) {
      droppedTableIds.add(tableId);
    }
  }

  /** Returns null after {@code expectedCode} or an error that faults can cause. */
  private <T> T callGateway(ErrorCode expectedCode, Function<TableService, T> request) {
    try {
      return cluster.callGateway(cluster.chooseNode(), request);
    } catch (FoldlakeException e) {
      if (e.getCode() != expectedCode && !SimulatedCluster.isCausedByFault(e)) {
        throw e;
      }
      return null;
    }
  }
}
