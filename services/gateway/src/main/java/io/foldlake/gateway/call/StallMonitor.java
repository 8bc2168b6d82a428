package io.foldlake.gateway.call;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.ConnectionLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the calls of clients that hold memory and neither send nor read. While memory suffices, a
 * reader can pause for any time. Time is counted in checks, so that a pause of this process does
 * not count. Not thread-safe.
 */
public final class StallMonitor {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(StallMonitor.class);
  private static final int CHECK_COUNT_UNDER_PRESSURE = 5;
  private static final int CHECK_COUNT_WITH_PARTIAL_INPUT = 300;

  /** Less traffic than this is no progress, so that a trickle of bytes does not hold memory. */
  private static final long MIN_PROGRESS_BYTES = 32 << 10;

  /**
   * The state of a call at one check.
   *
   * @param transferredBytes received and sent since the call began
   * @param isProcessing whether the gateway, and not the client, is the one that is waited for
   * @param isOutputBlocked whether the client has not read all but a small part of the output
   * @param hasPartialInput whether a request, a message or a commit is incomplete
   */
  record CallActivity(
      long transferredBytes,
      boolean isProcessing,
      boolean isOutputBlocked,
      boolean hasPartialInput,
      boolean holdsMemory) {}

  private record Progress(long transferredBytes, long checkIndex) {}

  private record StalledCall(FlightCall call, CallActivity activity, long checkCount) {}

  private final GatewayContext context;
  private final ConnectionLimiter connections;
  private Map<FlightCall, Progress> progressByCall = Map.of();
  private long checkIndex;
  private long knownRefusalCount;

  public StallMonitor(GatewayContext context, ConnectionLimiter connections) {
    this.context = context;
    this.connections = connections;
  }

  public void checkCalls() {
    checkIndex++;
    long refusalCount = context.counters().capacityRefusals.sum();
    boolean isUnderPressure =
        refusalCount > knownRefusalCount || context.memory().getExcessBytes() > 0;
    knownRefusalCount = refusalCount;
    List<StalledCall> stalled = findStalledCalls();
    // Half of them at a time, since that often ends the pressure.
    int evictedCount = isUnderPressure ? Math.ceilDiv(stalled.size(), 2) : 0;
    if (evictedCount > 0) {
      LOG.warn(
          "Ending call_count={} stalled calls to free memory, the oldest from peer={} token_id={}",
          evictedCount,
          stalled.getFirst().call().getRemoteAddress(),
          stalled.getFirst().call().getTokenId());
    }
    for (int index = 0; index < stalled.size(); index++) {
      StalledCall call = stalled.get(index);
      if (index < evictedCount
          || (call.activity().hasPartialInput()
              && call.checkCount() >= CHECK_COUNT_WITH_PARTIAL_INPUT)) {
        endCall(call);
      }
    }
  }

  /** Returns the longest stall first. */
  private List<StalledCall> findStalledCalls() {
    List<StalledCall> stalled = new ArrayList<>();
    Map<FlightCall, Progress> updated = new HashMap<>();
    for (FlightCall call : context.admission().listCalls()) {
      CallActivity activity = call.getActivity();
      Progress progress = progressByCall.get(call);
      if (progress == null
          || activity.isProcessing()
          || !(activity.isOutputBlocked() || activity.hasPartialInput() || activity.holdsMemory())
          || activity.transferredBytes() - progress.transferredBytes() >= MIN_PROGRESS_BYTES) {
        progress = new Progress(activity.transferredBytes(), checkIndex);
      }
      updated.put(call, progress);
      if (checkIndex - progress.checkIndex() >= CHECK_COUNT_UNDER_PRESSURE) {
        stalled.add(new StalledCall(call, activity, checkIndex - progress.checkIndex()));
      }
    }
    progressByCall = updated;
    stalled.sort(Comparator.comparingLong(StalledCall::checkCount).reversed());
    return stalled;
  }

  private void endCall(StalledCall stalled) {
    context.counters().stalledCalls.increment();
    if (stalled.activity().isOutputBlocked()) {
      // A status would wait behind the unread messages, and gRPC cannot reset a single call.
      connections.closeConnection(stalled.call().getRemoteAddress());
    } else {
      stalled
          .call()
          .abortCall(
              new FoldlakeException(
                  ErrorCode.TEMPORARILY_REFUSED,
                  "the call held memory while its client sent almost nothing for duration_s=%d"
                      .formatted(CHECK_INTERVAL.multipliedBy(stalled.checkCount()).toSeconds())));
    }
  }
}
