package io.foldlake.server.api;

import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.ClockSteps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables that one caller can see. Thread-safe; methods block and throw FoldlakeException. */
public interface TableCatalog {
  /**
   * Returns the table that has this name now. With {@code tableId}, a table with another id is
   * TABLE_NOT_FOUND.
   */
  TableHandle openTable(String tableName, @Nullable String tableId);

  /** Returns a table of {@link #listTables}, whatever its name is now. */
  TableHandle openTable(TableState state);

  List<TableState> listTables();

  /** Returns the conversion of the cluster times in {@link #listTables} into wall-clock times. */
  ClockSteps getClockSteps();
}
