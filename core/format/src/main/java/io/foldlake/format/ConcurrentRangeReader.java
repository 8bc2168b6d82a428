package io.foldlake.format;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.NonBlocking;
import io.foldlake.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads several ranges concurrently once a read turns out to be slow. Reads from a local page cache
 * stay on the calling thread, where they cost less than a handoff.
 */
public record ConcurrentRangeReader(RangeReader reader, Scheduler scheduler)
    implements RangeReader {
  private static final long SLOW_READ_NANOS = 200_000;
  private static final int MAX_CONCURRENT_READS = 16;

  @Override
  public ByteBuffer readRange(long offset, int length) {
    NonBlocking.checkBlockingAllowed();
    return reader.readRange(offset, length);
  }

  @Override
  public List<ByteBuffer> readRanges(int[] offsets, int[] lengths) {
    ByteBuffer[] buffers = new ByteBuffer[offsets.length];
    int readCount = 0;
    boolean isSlow = false;
    for (; readCount < buffers.length && !isSlow; readCount++) {
      long startNanos = scheduler.getNanoTime();
      buffers[readCount] = readRange(offsets[readCount], lengths[readCount]);
      isSlow = scheduler.getNanoTime() - startNanos > SLOW_READ_NANOS;
    }
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (int task = readCount;
        task < Math.min(buffers.length, readCount + MAX_CONCURRENT_READS);
        task++) {
      int firstIndex = task;
      tasks.add(
          CompletableFuture.runAsync(
              () -> {
                for (int index = firstIndex;
                    index < buffers.length;
                    index += MAX_CONCURRENT_READS) {
                  buffers[index] = reader.readRange(offsets[index], lengths[index]);
                }
              },
              scheduler.getExecutor(scheduler.getWorkClass())));
    }
    tasks.forEach(Futures::join);
    return List.of(buffers);
  }
}
