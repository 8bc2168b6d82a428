package io.foldlake.sql;

import java.util.function.LongSupplier;

/**
 * The memory of the process in which queries run.
 *
 * @param limitBytes the resident size that the process must not reach
 */
public record ProcessMemory(LongSupplier residentBytes, long limitBytes) {
  /** For a process whose size says nothing about one node. */
  public static final ProcessMemory UNLIMITED = new ProcessMemory(() -> 0, Long.MAX_VALUE);
}
