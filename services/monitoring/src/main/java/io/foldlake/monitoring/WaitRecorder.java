package io.foldlake.monitoring;

import io.foldlake.monitoring.WaitSample.Interval;
import io.foldlake.monitoring.WaitSample.SlowCall;
import io.foldlake.rpc.CallObserver;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.runtime.PauseDetector;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Records the input of {@link WaitAttribution} on one node: when its process did not run, and when
 * it waited long for a call on the commit path. Thread-safe.
 */
public final class WaitRecorder implements CallObserver, AutoCloseable {
  static final long WINDOW_MILLIS = 30_000;

  private static final long MIN_WAIT_MILLIS = 100;
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** Above this count, the shortest calls are discarded. */
  private static final int MAX_CALL_COUNT = 128;

  private final Scheduler scheduler;
  private final PauseDetector pauseDetector;
  private final String localAddress;
  private final List<Interval> pauses = new ArrayList<>();
  private final List<SlowCall> slowCalls = new ArrayList<>();
  private long totalPauseMillis;

  public WaitRecorder(Scheduler scheduler, String localAddress) {
    this.localAddress = localAddress;
    this.scheduler = scheduler;
    pauseDetector = new PauseDetector(scheduler, TICK_INTERVAL, Duration.ofMillis(MIN_WAIT_MILLIS));
  }

  public void startPauseDetection() {
    pauseDetector.start((startNanos, endNanos) ->
        recordPause(new Interval(convertToMillis(startNanos), convertToMillis(endNanos))));
  }

  @Override
  public void observeCall(String address, RpcMethod<?, ?> method, CompletableFuture<?> result) {
    CommitStage stage = CommitStage.findStage(method);
    if (stage != null) {
      long startMillis = getTimeMillis();
      var _ =
          result.whenComplete((_, _) -> {
            long endMillis = getTimeMillis();
            if (endMillis - startMillis >= MIN_WAIT_MILLIS) {
              recordCall(address, stage, new Interval(startMillis, endMillis));
            }
          });
    }
  }

  private synchronized void recordPause(Interval pause) {
    removeExpiredWaits(pause.endMillis());
    pauses.add(pause);
    totalPauseMillis += pause.computeDurationMillis();
  }

  private synchronized void recordCall(String address, CommitStage stage, Interval interval) {
    long startMillis = interval.startMillis();
    for (Iterator<SlowCall> calls = slowCalls.iterator(); calls.hasNext(); ) {
      SlowCall call = calls.next();
      if (call.stage() == stage
          && call.address().equals(address)
          && call.interval().endMillis() >= interval.startMillis()) {
        startMillis = Math.min(startMillis, call.interval().startMillis());
        calls.remove();
      }
    }
    slowCalls.add(new SlowCall(address, stage, new Interval(startMillis, interval.endMillis())));
    removeExpiredWaits(interval.endMillis());
    if (slowCalls.size() > MAX_CALL_COUNT) {
      slowCalls.remove(
          Collections.min(
              slowCalls,
              Comparator.comparingLong(call -> call.interval().computeDurationMillis())));
    }
  }

  private void removeExpiredWaits(long nowMillis) {
    pauses.removeIf(pause -> nowMillis - pause.endMillis() > WINDOW_MILLIS);
    slowCalls.removeIf(call -> nowMillis - call.interval().endMillis() > WINDOW_MILLIS);
  }

  public synchronized WaitSample createSample() {
    long nowMillis = getTimeMillis();
    removeExpiredWaits(nowMillis);
    return new WaitSample(localAddress, nowMillis, List.copyOf(pauses), List.copyOf(slowCalls));
  }

  public synchronized Map<String, Long> getCounters() {
    return Map.of("process_pause_ms", totalPauseMillis);
  }

  private long getTimeMillis() {
    return convertToMillis(scheduler.getNanoTime());
  }

  private static long convertToMillis(long nanos) {
    return Math.floorDiv(nanos, 1_000_000);
  }

  @Override
  public void close() {
    pauseDetector.close();
  }
}
