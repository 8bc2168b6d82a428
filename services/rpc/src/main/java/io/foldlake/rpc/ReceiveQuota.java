package io.foldlake.rpc;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap of partly received messages, which are allocated from the length in a header.
 * Thread-safe.
 */
final class ReceiveQuota {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ReceiveQuota(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Throws IllegalStateException at the limit. */
  void acquireBytes(int messageBytes) {
    if (isCounted(messageBytes) && usedBytes.addAndGet(messageBytes) > limitBytes) {
      releaseBytes(messageBytes);
      throw new IllegalStateException(
          "message_bytes=%d would raise the partly received messages above limit_bytes=%d"
              .formatted(messageBytes, limitBytes));
    }
  }

  void releaseBytes(int messageBytes) {
    if (isCounted(messageBytes)) {
      usedBytes.addAndGet(-messageBytes);
    }
  }

  /** Heartbeats and Raft's messages are never refused; the connection limit bounds them. */
  private static boolean isCounted(int messageBytes) {
    return messageBytes > 8 << 10;
  }
}
