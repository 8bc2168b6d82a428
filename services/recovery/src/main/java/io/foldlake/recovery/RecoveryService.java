package io.foldlake.recovery;

import io.foldlake.server.ServerContext;
import io.foldlake.server.api.ClusterRecovery;
import io.foldlake.server.api.RecoveryReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entry point of the table server into this module. */
public final class RecoveryService implements ClusterRecovery {
  private final ServerContext context;
  private final NewClusterGuard guard;
  private final LostClusterProbe probe;

  public RecoveryService(ServerContext context) {
    this.context = context;
    guard = new NewClusterGuard(context);
    probe = new LostClusterProbe(context);
  }

  @Override
  public boolean prepareTableCreation(String tableName, @Nullable String tableId) {
    return guard.prepareTableCreation(tableName, tableId);
  }

  @Override
  public void prepareRename(String newName) {
    guard.prepareRename(newName);
  }

  @Override
  public boolean hasLostCluster() {
    return probe.hasLostCluster();
  }

  @Override
  public List<RecoveryReport> recoverTables(boolean isDryRun, boolean allowsMissingNodes) {
    return new CatalogRecovery(context).recoverTables(isDryRun, allowsMissingNodes);
  }
}
