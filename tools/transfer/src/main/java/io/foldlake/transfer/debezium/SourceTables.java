package io.foldlake.transfer.debezium;

import io.foldlake.common.FoldlakeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the change events of the chosen source tables. Each name stands for exactly one table, so
 * tables are merged only if they are listed.
 */
public final class SourceTables {
  private final List<String> names;

  /** The qualified table that each name has matched; the only table under "" without names. */
  private final Map<String, String> tablesByName = new HashMap<>();

  private long skippedCount;

  /** A name can omit leading parts of {@code server.database.schema.table}. */
  public SourceTables(List<String> names) {
    this.names = names.stream().distinct().toList();
  }

  /** Returns whether the next event is imported. Throws INVALID_ARGUMENT. */
  public boolean selectEvent(DebeziumEvent event) {
    String table = event.sourceTable();
    boolean isSelected = names.isEmpty();
    if (isSelected) {
      bindName("", table, event);
    }
    for (String name : names) {
      if (matchesName(table, name)) {
        bindName(name, table, event);
        isSelected = true;
      }
    }
    if (!isSelected) {
      skippedCount++;
    } else if (event.operation() == 't' && names.size() > 1) {
      throw FoldlakeException.invalidArgument(
          "line=%d truncates source_table=%s, whose rows cannot be told from the others of %s;"
              + " delete them, and continue after that line",
          event.lineNumber(), table, names);
    }
    return isSelected;
  }

  static boolean matchesName(String table, String name) {
    return table.equals(name) || table.endsWith("." + name);
  }

  private void bindName(String name, String table, DebeziumEvent event) {
    String firstTable = tablesByName.putIfAbsent(name, table);
    if (firstTable != null && !firstTable.equals(table)) {
      throw FoldlakeException.invalidArgument(
          "line=%d is an event of source_table=%s, but earlier ones are of %s; choose with --source-table",
          event.lineNumber(), table, firstTable);
    }
  }

  /** Throws INVALID_ARGUMENT if the input had events, and all were skipped. */
  public void checkAnySelected() {
    if (tablesByName.isEmpty() && skippedCount > 0) {
      throw FoldlakeException.invalidArgument(
          "none of event_count=%d events is of source_table=%s", skippedCount, names);
    }
  }
}
