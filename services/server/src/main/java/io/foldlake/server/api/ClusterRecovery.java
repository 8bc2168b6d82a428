package io.foldlake.server.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link TableService} needs of the recovery from lost coordinators. Thread-safe. */
public interface ClusterRecovery {
  /**
   * Throws if a new table would endanger the tables of lost coordinators. Returns whether one of
   * those has {@code tableName}.
   */
  boolean prepareTableCreation(String tableName, @Nullable String tableId);

  /** Makes a table that takes {@code newName} refuse the positions of lost tables of that name. */
  void prepareRename(String newName);

  /** See {@link TableService#hasLostCluster}. */
  boolean hasLostCluster();

  /** See {@link TableService#recoverTables}. */
  List<RecoveryReport> recoverTables(boolean isDryRun, boolean allowsMissingNodes);
}
