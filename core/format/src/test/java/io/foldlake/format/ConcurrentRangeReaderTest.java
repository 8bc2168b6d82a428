package io.foldlake.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentRangeReaderTest {
  private static final int[] OFFSETS = IntStream.range(0, 40).toArray();

  private final AtomicLong clockNanos = new AtomicLong();
  private final AtomicInteger taskCount = new AtomicInteger();

  /** Has a manual clock, and runs tasks on the calling thread. */
  private final Scheduler scheduler =
      (Scheduler)
          Proxy.newProxyInstance(
              Scheduler.class.getClassLoader(),
              new Class<?>[] {Scheduler.class},
              (proxy, method, arguments) -> {
                if (method.isDefault()) {
                  return InvocationHandler.invokeDefault(proxy, method, arguments);
                }
                if (method.getName().equals("execute")) {
                  taskCount.incrementAndGet();
                  ((Runnable) arguments[0]).run();
                }
                return clockNanos.get();
              });

  private int[] readOffsets(long readNanos, int failingOffset) {
    RangeReader reader =
        (offset, length) -> {
          clockNanos.addAndGet(readNanos);
          if (offset == failingOffset) {
            throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "offset=" + offset);
          }
          return ByteBuffer.allocate(length);
        };
    return new ConcurrentRangeReader(reader, scheduler)
        .readRanges(OFFSETS, OFFSETS).stream().mapToInt(ByteBuffer::remaining).toArray();
  }

  @Test
  void fastReadsStartNoTask() {
    assertThat(readOffsets(10_000, -1)).isEqualTo(OFFSETS);
    assertThat(taskCount).hasValue(0);
  }

  @Test
  void slowReadsRunInABoundedNumberOfTasks() {
    assertThat(readOffsets(3_000_000, -1)).isEqualTo(OFFSETS);
    assertThat(taskCount).hasValue(16);
  }

  @Test
  void failureOfATaskKeepsItsType() {
    assertThatThrownBy(() -> readOffsets(3_000_000, 20)).hasMessage("DATA_UNAVAILABLE: offset=20");
  }
}
