package io.foldlake.table;

/** The caches and memory budgets that all tables of one node share. */
public final class TableMemory {
  /** Creates caches that together hold at most {@code capacityBytes} of heap. */
  public TableMemory(long capacityBytes) {}
}
