package io.foldlake.rpc;

/** Bounds, per lane, the bytes that wait to be sent to one peer. Confined to one I/O thread. */
final class SendQuota {
  /** Covers the queue entry and the call state, so that empty messages are bounded too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  private final long limitBytes;
  private final long[] queuedBytesByLane = new long[OutboundMessage.LANE_COUNT];

  SendQuota(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Admits a message of any size while its lane is below the limit. */
  boolean tryAcquire(OutboundMessage message) {
    if (queuedBytesByLane[message.lane] >= limitBytes) {
      return false;
    }
    queuedBytesByLane[message.lane] += message.sizeBytes + MESSAGE_OVERHEAD_BYTES;
    return true;
  }

  void release(OutboundMessage message) {
    queuedBytesByLane[message.lane] -= message.sizeBytes + MESSAGE_OVERHEAD_BYTES;
  }

  String describeRefusal(OutboundMessage message) {
    return "send queue is full: queued_bytes=%d limit_bytes=%d"
        .formatted(queuedBytesByLane[message.lane], limitBytes);
  }
}
