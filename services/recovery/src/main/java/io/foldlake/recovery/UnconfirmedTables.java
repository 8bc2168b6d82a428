package io.foldlake.recovery;

import io.foldlake.cluster.PlacementMap;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.ServerContext;
import io.foldlake.server.api.RecoveryReport;
import io.foldlake.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Stops the single tables whose head only an operator can decide, and resumes them. */
final class UnconfirmedTables {
  private final ServerContext context;

  UnconfirmedTables(ServerContext context) {
    this.context = context;
  }

  /** Returns {@code table} as unconfirmed, unless a storage node can still end {@code failure}. */
  Optional<TableState> stopTable(
      TableState table, FoldlakeException failure, PlacementMap placement) {
    if (table.unconfirmedReason() != null) {
      return Optional.of(table);
    }
    if (!(failure instanceof UnreadableObjectException unreadable)) {
      return Optional.empty();
    }
    String name = unreadable.getObjectName();
    ObjectStore.Listing listing = context.store().listWithNodes(table.tableId(), name::equals);
    Set<String> listedIds = listing.nodeIds();
    if (!listing.damagedNames().contains(name)
        || (listedIds != null && !listedIds.containsAll(placement.listNodeIds()))) {
      return Optional.empty();
    }
    return Optional.of(
        table.markUnconfirmed(
            "every copy of manifest %s is damaged, so acknowledged commits after snapshot_id=%d may be lost"
                .formatted(name, table.headSnapshotId())));
  }

  /** Returns a report for each unconfirmed table. Only {@code acceptsLoss} resumes them. */
  List<RecoveryReport> recoverTables(boolean isDryRun, boolean acceptsLoss) {
    return context.coordinator().listTables().stream()
        .filter(table -> table.unconfirmedReason() != null)
        .map(table -> recoverTable(table, isDryRun, acceptsLoss))
        .toList();
  }

  private RecoveryReport recoverTable(TableState table, boolean isDryRun, boolean acceptsLoss) {
    var steps = context.membership().refreshView().clockSteps();
    long nowMillis = steps.convertToWallTime(context.membership().getClusterTimeMillis());
    TableState state = table;
    RecoveryReport report;
    try {
      var recovery =
          new TableRecovery(
              context,
              table,
              StorageQuorum.ofRunningNodes(context.membership().getView()),
              acceptsLoss);
      state = recovery.computeState();
      report = recovery.createReport(state, nowMillis, steps);
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.DATA_UNAVAILABLE) {
        throw e;
      }
      report = RecoveryReport.createFailure(table.tableName(), e, nowMillis);
    }
    if (acceptsLoss && !isDryRun) {
      context
          .coordinator()
          .confirmTable(TableRecovery.excludeLostObjects(context.scheduler(), state));
    }
    return report;
  }
}
