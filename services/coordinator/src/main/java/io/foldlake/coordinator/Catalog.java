package io.foldlake.coordinator;

import io.foldlake.coordinator.state.DroppedNames;
import java.util.List;

/**
 * The part of the coordinator's state that clients change.
 *
 * @param version the state version of its last change. Nodes and placement do not count, so of two
 *     catalogs of one cluster, that with the higher version is the later
 */
public record Catalog(
    long version,
    List<TableState> tables,
    List<String> droppedTableIds,
    DroppedNames.Image droppedNames,
    List<TokenState> tokens) {
  /** Returns a catalog of only {@code tables}. */
  public static Catalog ofTables(long version, List<TableState> tables) {
    return new Catalog(version, tables, List.of(), DroppedNames.Image.EMPTY, List.of());
  }
}
