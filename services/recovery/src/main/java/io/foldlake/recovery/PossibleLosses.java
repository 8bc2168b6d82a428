package io.foldlake.recovery;

import io.foldlake.cluster.PlacementMap;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.CatalogHistory;
import io.foldlake.coordinator.CatalogHistory.PossibleLoss;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.ClockSteps;
import io.foldlake.server.ServerContext;
import io.foldlake.server.api.RecoveryReport;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Finds the evidence that a tolerated fault shares with a loss beyond the fault model. The first
 * must not need an operator, so the tables are served, and the status reports the evidence until an
 * operator accepts it.
 */
final class PossibleLosses {
  private final ServerContext context;
  private final StorageSurvey survey;

  PossibleLosses(ServerContext context, StorageSurvey survey) {
    this.context = context;
    this.survey = survey;
  }

  /** Returns the torn manifests that can be all that is left of a commit after the table's head. */
  List<PossibleLoss> listTornManifests(TableState table, StorageQuorum quorum) {
    List<String> tornNames =
        TableRecovery.selectLaterManifests(table, survey.listTornObjects(table.tableId(), quorum));
    List<String> listedNames =
        tornNames.isEmpty()
            ? List.of()
            : context.store().listWithNodes(table.tableId(), tornNames::contains).names();
    return tornNames.stream()
        .filter(name -> !listedNames.contains(name))
        .map(name ->
            new PossibleLoss(
                name,
                table.tableId(),
                "manifest %s is left out: its copies are incomplete, as after a power loss. If they were damaged instead, the commits after snapshot_id=%d are lost"
                    .formatted(name, table.headSnapshotId()),
                false))
        .toList();
  }

  /**
   * Returns a loss if the emptied nodes can have acknowledged a put alone. A missing node does not
   * count, since it can still show the put.
   */
  Optional<PossibleLoss> findEmptiedNodes(String clusterId, PlacementMap placement) {
    List<String> nodeIds =
        StorageQuorum.ofPlacement(placement, survey.findEmptyNodes(clusterId)).findEmptyMajority();
    return nodeIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new PossibleLoss(
                HexFormat.of().toHexDigits(context.scheduler().generateRandomLong()),
                null,
                StorageQuorum.describeMissingNodes(nodeIds),
                false));
  }

  /**
   * Removes {@code losses} from the status, and returns a report for each table that they affect.
   */
  List<RecoveryReport> acceptLosses(List<PossibleLoss> losses, boolean isDryRun) {
    List<RecoveryReport> reports = new ArrayList<>();
    for (TableState table : context.coordinator().listTables()) {
      List<PossibleLoss> tableLosses =
          losses.stream()
              .filter(loss -> loss.tableId() == null || table.tableId().equals(loss.tableId()))
              .toList();
      if (!tableLosses.isEmpty()) {
        RecoveryReport report = createReport(table);
        for (PossibleLoss loss : tableLosses) {
          report = report.addNote(loss.description());
        }
        reports.add(report);
      }
    }
    if (!isDryRun) {
      context
          .coordinator()
          .mergeHistory(
              CatalogHistory.ofLosses(losses.stream().map(PossibleLoss::markAccepted).toList()));
      context.coordinator().copyCatalog(null);
    }
    return reports;
  }

  private RecoveryReport createReport(TableState table) {
    ClockSteps steps = context.membership().getView().clockSteps();
    long nowMillis = steps.convertToWallTime(context.membership().getClusterTimeMillis());
    try {
      // A report reads only the head, so it needs no listing of the table.
      return new TableRecovery(context, table, StorageQuorum.NONE, true, survey.getListing())
          .createReport(table, nowMillis, steps);
    } catch (FoldlakeException e) {
      return RecoveryReport.createFailure(table.tableName(), e, nowMillis);
    }
  }
}
