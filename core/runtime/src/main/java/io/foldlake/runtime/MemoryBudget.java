package io.foldlake.runtime;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The heap that requests of one kind hold from their entry to their end. Requests wait in order of
 * arrival, and get BACKPRESSURE after {@link #ADMISSION_TIMEOUT}. Small ones pass that queue and
 * can exceed the capacity by a sixteenth, so that large holders do not block them. A request above
 * the capacity starts when the others hold less than that margin. Thread-safe.
 */
public final class MemoryBudget {
  public static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(3);

  private static final int MARGIN_DIVISOR = 16;
  private static final int SMALL_REQUEST_DIVISOR = 256;

  private final String name;
  private final long capacityBytes;
  private final long marginBytes;
  private final Scheduler scheduler;
  private final Queue<Reservation> waiters = new ArrayDeque<>();
  private CompletableFuture<Boolean> change = new CompletableFuture<>();

  /** Each reservation counts with at most the capacity. */
  private long usedBytes;

  /** {@code name} is the plural of what holds the memory, for error messages. */
  public MemoryBudget(String name, long capacityBytes, Scheduler scheduler) {
    this.name = name;
    this.capacityBytes = capacityBytes;
    this.scheduler = scheduler;
    marginBytes = capacityBytes / MARGIN_DIVISOR;
  }

  /** A part of the budget. Closing it again has no effect. */
  public final class Reservation implements AutoCloseable {
    private long reservedBytes;

    private Reservation() {}

    /** Changes the size without waiting. Returns false if there is no room for an increase. */
    public boolean tryResize(long sizeBytes) {
      synchronized (MemoryBudget.this) {
        long newBytes = Math.min(sizeBytes, capacityBytes);
        boolean isGranted = newBytes <= reservedBytes || hasRoom(newBytes);
        if (isGranted) {
          setSize(newBytes);
        }
        return isGranted;
      }
    }

    /** Changes the size even without room, to take over memory that another reservation frees. */
    public void setSize(long sizeBytes) {
      synchronized (MemoryBudget.this) {
        long addedBytes = Math.min(sizeBytes, capacityBytes) - reservedBytes;
        usedBytes += addedBytes;
        reservedBytes += addedBytes;
        if (addedBytes < 0) {
          signalChange();
        }
      }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasRoom(long newBytes) {
      long otherBytes = usedBytes - reservedBytes;
      if (newBytes <= capacityBytes / SMALL_REQUEST_DIVISOR) {
        return otherBytes + newBytes <= capacityBytes + marginBytes;
      }
      return (waiters.isEmpty() || waiters.peek() == this)
          && (otherBytes + newBytes <= capacityBytes || otherBytes <= marginBytes);
    }

    @Override
    public void close() {
      setSize(0);
    }
  }

  /** Waits for {@code sizeBytes}. Throws BACKPRESSURE. */
  public Reservation reserveBytes(long sizeBytes) {
    var reservation = new Reservation();
    if (reservation.tryResize(sizeBytes)) {
      return reservation;
    }
    NonBlocking.checkBlockingAllowed();
    long deadlineNanos = scheduler.getNanoTime() + ADMISSION_TIMEOUT.toNanos();
    synchronized (this) {
      waiters.add(reservation);
    }
    try {
      while (true) {
        CompletableFuture<Boolean> awaited;
        synchronized (this) {
          if (reservation.tryResize(sizeBytes)) {
            return reservation;
          }
          awaited = change;
        }
        long remainingNanos = deadlineNanos - scheduler.getNanoTime();
        if (remainingNanos <= 0 || !scheduler.await(awaited, Duration.ofNanos(remainingNanos))) {
          throw createRefusal(sizeBytes);
        }
      }
    } finally {
      synchronized (this) {
        waiters.remove(reservation);
        signalChange();
      }
    }
  }

  /** Reserves memory that a request can do without, if two thirds of the budget then stay free. */
  public synchronized @Nullable Reservation tryReserveSpareBytes(long sizeBytes) {
    var reservation = new Reservation();
    return usedBytes + sizeBytes <= capacityBytes / 3 && reservation.tryResize(sizeBytes)
        ? reservation
        : null;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  private void signalChange() {
    change.complete(true);
    change = new CompletableFuture<>();
  }

  private FoldlakeException createRefusal(long sizeBytes) {
    return new FoldlakeException(
        ErrorCode.BACKPRESSURE,
        "the node's memory for %s has no room for size_bytes=%d: used_bytes=%d capacity_bytes=%d; retry with fewer concurrent requests, or raise --memory"
            .formatted(name, sizeBytes, getUsedBytes(), capacityBytes));
  }
}
