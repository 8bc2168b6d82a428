package io.foldlake.sql;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Bounds the resident size of the SQL process with Linux's {@code RLIMIT_DATA}, past which
 * allocations fail. The kernel counts writable private mappings, so the limit is corrected for
 * those that are not resident, which are the threads' stacks, and for resident code.
 */
final class DataLimit {
  private static final int RLIMIT_DATA = 2;

  /** For the code and stack pages that later queries touch. */
  private static final long RESERVE_BYTES = 32 << 20;

  /** With less, an allocation of the JVM fails, which ends the process instead of one query. */
  private static final long MIN_GROWTH_BYTES = 48 << 20;

  private static final MethodHandle GET_LIMIT = findLimitFunction("getrlimit");
  private static final MethodHandle SET_LIMIT = findLimitFunction("setrlimit");

  private final long offsetBytes;
  private final long minLimitBytes;

  /** Must be called when all threads have started. */
  DataLimit() {
    long processId = ProcessHandle.current().pid();
    long dataBytes = ProcessMemory.readStatusBytes(processId, "VmData");
    minLimitBytes = dataBytes + MIN_GROWTH_BYTES;
    offsetBytes = dataBytes - ProcessMemory.readStatusBytes(processId, "VmRSS") - RESERVE_BYTES;
  }

  private static MethodHandle findLimitFunction(String name) {
    return NativeBuffer.findFunction(
        name, FunctionDescriptor.of(JAVA_INT, JAVA_INT, ValueLayout.ADDRESS));
  }

  void setLimit(long maxResidentBytes) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment limits = arena.allocate(JAVA_LONG, 2);
      int status = (int) GET_LIMIT.invokeExact(RLIMIT_DATA, limits);
      long hardLimit = limits.getAtIndex(JAVA_LONG, 1);
      long softLimit = Math.max(minLimitBytes, maxResidentBytes + offsetBytes);
      limits.setAtIndex(
          JAVA_LONG, 0, Long.compareUnsigned(softLimit, hardLimit) < 0 ? softLimit : hardLimit);
      if (status != 0 || (int) SET_LIMIT.invokeExact(RLIMIT_DATA, limits) != 0) {
        throw new IllegalStateException("the kernel refused soft_limit=" + softLimit);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set RLIMIT_DATA", e);
    }
  }
}
