package io.foldlake.server.recovery;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Backoff;
import io.foldlake.server.ServerContext;
import io.foldlake.server.recovery.LostClusters.LostCluster;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Protects a lost cluster from the requests that reach its successor before {@code cluster
 * recover}. Thread-safe.
 */
public final class NewClusterGuard {
  private static final Duration PLACEMENT_TIMEOUT = Duration.ofSeconds(10);

  private final ServerContext context;
  private final LostClusterProbe probe;

  public NewClusterGuard(ServerContext context) {
    this.context = context;
    probe = new LostClusterProbe(context);
  }

  /** Refuses the id of a lost table, whose files the new table would delete as orphans. */
  public void prepareTableCreation(@Nullable String tableId) {
    if (context.membership().getView().tables().isEmpty()) {
      awaitPlacement();
    }
    if (!probe.hasLostCluster()) {
      return;
    }
    var servedTables = context.membership().refreshView().tables();
    if (tableId != null && !servedTables.containsKey(tableId)) {
      for (LostCluster cluster :
          new LostClusters(context, new StorageSurvey(context)).readClusters(true)) {
        if (cluster.catalog().tables().stream()
            .map(TableState::tableId)
            .anyMatch(tableId::equals)) {
          throw new FoldlakeException(
              ErrorCode.TABLE_EXISTS,
              "table_id=%s belongs to a table of lost coordinators; run cluster recover"
                  .formatted(tableId));
        }
      }
    }
    if (servedTables.isEmpty()) {
      new CatalogRecovery(context).inheritClusterTime();
    }
  }

  /**
   * Revokes the root tokens that a lost cluster has revoked, which are otherwise valid. Only a root
   * token can create a cluster's first table or token, so a cluster with either has done this.
   * Throws TEMPORARILY_REFUSED if the revocations cannot be read.
   */
  public void inheritRevocations(boolean allowsMissingNodes) {
    if (context.membership().refreshView().tables().isEmpty()
        && context.coordinator().listTokens().stream()
            .allMatch(token -> token.rights().isEmpty())) {
      try {
        awaitPlacement();
        var survey = new StorageSurvey(context);
        for (LostCluster cluster :
            new LostClusters(context, survey).readClusters(allowsMissingNodes)) {
          new CatalogRecovery(context).importRevocations(cluster.catalog());
        }
      } catch (FoldlakeException e) {
        throw createRefusal(e.getDetail());
      }
    }
  }

  /** Waits for the first placement map of a store with nodes, as a put does. */
  private void awaitPlacement() {
    if (context.membership().getView().placement().version() > 0
        || context.store().listWithNodes(RecoveryMarker.NAMESPACE).nodeIds() == null) {
      return;
    }
    var backoff = new Backoff(context.scheduler(), PLACEMENT_TIMEOUT);
    while (context.membership().refreshView().placement().version() == 0) {
      if (!backoff.hasTimeLeft()) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            "the cluster has no placement map: it needs replicaCount=%d registered storage nodes"
                .formatted(context.membership().getView().placement().replicaCount()));
      }
      context.scheduler().sleep(backoff.takeDelay());
    }
  }

  private static FoldlakeException createRefusal(String cause) {
    return new FoldlakeException(
        ErrorCode.TEMPORARILY_REFUSED,
        "a new cluster accepts a root token once the stored files show that it is not revoked: "
            + cause);
  }
}
