package io.foldlake.gateway.call;

import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.ClockSteps;
import io.foldlake.security.Caller;
import io.foldlake.security.Right;
import io.foldlake.server.api.TableCatalog;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableService;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables on which {@code caller} has {@code right}. Usable from any thread. */
public record PermittedTables(TableService tables, Caller caller, Right right)
    implements TableCatalog {
  public static TableCatalog forCurrentCaller(TableService tables, Right right) {
    Caller caller = Caller.getCurrent();
    caller.checkToken();
    return new PermittedTables(tables, caller, right);
  }

  @Override
  public TableHandle openTable(String tableName, @Nullable String tableId) {
    caller.checkRight(right, tableName);
    return tables.openTable(tableName, tableId);
  }

  @Override
  public TableHandle openTable(TableState state) {
    caller.checkRight(right, state.tableName());
    return tables.openTable(state);
  }

  @Override
  public ClockSteps getClockSteps() {
    return tables.getCoordinator().getClusterStatus().view().clockSteps();
  }

  @Override
  public List<TableState> listTables() {
    return tables.getCoordinator().listServedTables().stream()
        .filter(table -> caller.hasRight(right, table.tableName()))
        .toList();
  }
}
