package io.foldlake.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The memory of a node's own process, which shares a limit with its SQL process.
 *
 * @param limitBytes the resident size that the two processes together must not exceed
 */
public record ProcessMemory(LongSupplier residentBytes, long limitBytes) {
  /** For a process whose size says nothing about one node. */
  public static final ProcessMemory UNLIMITED = new ProcessMemory(() -> 0, Long.MAX_VALUE);

  static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  /** Returns the memory that is free now, less a margin for the node's growth during a query. */
  long getSqlAllowanceBytes() {
    return limitBytes - limitBytes / 32 - residentBytes.getAsLong();
  }

  /** Returns a size from Linux's status of a process; 0 elsewhere, or if the process has ended. */
  static long readStatusBytes(long processId, String fieldName) {
    try {
      return Files.readAllLines(Path.of("/proc/" + processId + "/status")).stream()
          .filter(line -> line.startsWith(fieldName + ":"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
