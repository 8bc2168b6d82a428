package io.foldlake.sql;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/**
 * A growable buffer outside the heap, which sockets read and write without a further copy. It is
 * allocated with {@code malloc}, since closing a shared arena stops every thread. Not thread-safe.
 */
final class NativeBuffer implements WritableByteChannel {
  /** The address space. */
  static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final MethodHandle REALLOC =
      findFunction("realloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      findFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));

  private long address;
  private long capacity;
  private long sizeBytes;

  /** Returns a function of the C library. */
  static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  long getAddress() {
    return address;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Adds uninitialized bytes, and returns their address, which is valid until the next call. */
  long appendBytes(long byteCount) {
    if (sizeBytes + byteCount > capacity) {
      long newCapacity = Math.max(sizeBytes + byteCount, capacity + capacity / 2);
      long newAddress;
      try {
        newAddress = (long) REALLOC.invokeExact(address, newCapacity);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call realloc", e);
      }
      if (newAddress == 0) {
        throw SqlLimits.createMemoryError("cannot allocate size_bytes=" + newCapacity);
      }
      address = newAddress;
      capacity = newCapacity;
    }
    sizeBytes += byteCount;
    return address + sizeBytes - byteCount;
  }

  @Override
  public int write(ByteBuffer source) {
    int byteCount = source.remaining();
    MEMORY.asSlice(appendBytes(byteCount), byteCount).asByteBuffer().put(source);
    return byteCount;
  }

  /** Returns the content, which is valid until the buffer changes. */
  ByteBuffer viewBytes() {
    return MEMORY.asSlice(address, sizeBytes).asByteBuffer();
  }

  void clearBytes() {
    if (capacity > MAX_RETAINED_BYTES) {
      close();
    }
    sizeBytes = 0;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  /** Frees the memory. The buffer is then empty. */
  @Override
  public void close() {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call free", e);
    }
    address = 0;
    capacity = 0;
    sizeBytes = 0;
  }
}
