package io.foldlake.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Linux's {@code preadv2} with {@code RWF_NOWAIT}, which fails instead of waiting for the disk. */
final class PageCacheReader {
  private static final int RWF_NOWAIT = 8;

  private static final @Nullable MethodHandle READ =
      DescriptorFunctions.findFunction(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

  private PageCacheReader() {}

  /** Implements {@link Disk.InputFile#readCached}. */
  static boolean readRange(FileDescriptor descriptor, ByteBuffer target, long offset) {
    if (READ == null || !target.isDirect()) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment vector =
          arena.allocateFrom(
              JAVA_LONG, MemorySegment.ofBuffer(target).address(), target.remaining());
      if ((long) READ.invokeExact(descriptor, vector, 1, offset, RWF_NOWAIT)
          != target.remaining()) {
        return false;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("preadv2 failed at offset=" + offset, e);
    } finally {
      Reference.reachabilityFence(target);
    }
    target.position(target.limit());
    return true;
  }
}
