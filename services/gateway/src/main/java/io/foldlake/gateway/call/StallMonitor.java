package io.foldlake.gateway.call;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.gateway.memory.SocketOutputCounter;
import io.foldlake.rpc.ConnectionLimiter;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
   * @param maxBacklogBytes the output that can be sent before {@code transferredBytes} changes; 0
   *     if the client has read all but a small part of the output
   * @param hasPartialInput whether a request, a message or a commit is incomplete
   */
  record CallActivity(
      long transferredBytes,
      boolean isProcessing,
      long maxBacklogBytes,
      boolean hasPartialInput,
      boolean holdsMemory) {
    boolean isOutputBlocked() {
      return maxBacklogBytes > 0;
    }
  }

  /**
   * The last progress of a call. gRPC reports only whole messages as sent, so while output is
   * blocked, that of the connection's socket counts too, up to the backlogs of its calls.
   *
   * @param startSocketBytes the socket's output when {@code transferredBytes} was measured
   */
  record Progress(long transferredBytes, long startSocketBytes, long socketBytes, long checkIndex) {
    /** {@code backlogBytes} is the sum of {@code maxBacklogBytes} over the connection's calls. */
    Progress followActivity(
        CallActivity activity, long newSocketBytes, long backlogBytes, long newCheckIndex) {
      if (activity.isProcessing()
          || !(activity.isOutputBlocked() || activity.hasPartialInput() || activity.holdsMemory())
          || activity.transferredBytes() - transferredBytes >= MIN_PROGRESS_BYTES) {
        return new Progress(
            activity.transferredBytes(), newSocketBytes, newSocketBytes, newCheckIndex);
      }
      return activity.isOutputBlocked()
              && newSocketBytes - socketBytes >= MIN_PROGRESS_BYTES
              && newSocketBytes - startSocketBytes <= backlogBytes
          ? new Progress(transferredBytes, startSocketBytes, newSocketBytes, newCheckIndex)
          : this;
    }
  }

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
    Map<FlightCall, CallActivity> activities = new LinkedHashMap<>();
    Map<SocketAddress, Long> backlogBytesByAddress = new HashMap<>();
    for (FlightCall call : context.admission().listCalls()) {
      CallActivity activity = call.getActivity();
      activities.put(call, activity);
      backlogBytesByAddress.merge(call.getRemoteAddress(), activity.maxBacklogBytes(), Long::sum);
    }
    for (Map.Entry<FlightCall, CallActivity> entry : activities.entrySet()) {
      FlightCall call = entry.getKey();
      CallActivity activity = entry.getValue();
      long socketBytes =
          SocketOutputCounter.getAcceptedBytes(connections.findChannel(call.getRemoteAddress()));
      Progress previous = progressByCall.get(call);
      Progress progress =
          previous == null
              ? new Progress(activity.transferredBytes(), socketBytes, socketBytes, checkIndex)
              : previous.followActivity(
                  activity,
                  socketBytes,
                  backlogBytesByAddress.getOrDefault(call.getRemoteAddress(), 0L),
                  checkIndex);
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
