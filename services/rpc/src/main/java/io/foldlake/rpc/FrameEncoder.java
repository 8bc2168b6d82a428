package io.foldlake.rpc;

import io.foldlake.runtime.WorkClass;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The buffers of one direct write. The process has a fixed number. They do not come from Netty's
 * allocator, whose lock a preempted task would withhold from the I/O threads of every class.
 */
final class FrameEncoder {
  private static final FrameEncoder[] POOL =
      Stream.generate(FrameEncoder::new).limit(4).toArray(FrameEncoder[]::new);

  /** The JDK's engine requires space for a whole record, whatever it encrypts. */
  private static final int MAX_TLS_RECORD_BYTES = 17 << 10;

  private final AtomicBoolean isAcquired = new AtomicBoolean();
  private ByteBuffer frame = ByteBuffer.allocateDirect(0);
  private ByteBuffer records = ByteBuffer.allocateDirect(0);

  private FrameEncoder() {}

  /** Returns null if all encoders are in use. */
  static @Nullable FrameEncoder tryAcquire() {
    for (FrameEncoder encoder : POOL) {
      if (encoder.isAcquired.compareAndSet(false, true)) {
        return encoder;
      }
    }
    return null;
  }

  /** Invalidates the returned buffers. */
  void release() {
    isAcquired.set(false);
  }

  /** Returns all of {@code message} as one frame. */
  ByteBuffer encodeFrame(OutboundMessage message, WorkClass workClass) {
    int frameBytes = FrameHeader.SIZE_BYTES + message.sizeBytes;
    frame = ensureCapacity(frame, frameBytes);
    message.writeFrame(frame, workClass, message.sizeBytes);
    return frame.position(0).limit(frameBytes);
  }

  /**
   * Returns {@code plaintext} as TLS records. An engine can encrypt while the event loop decrypts.
   * If the event loop emits a record meanwhile, such as an alert, the peer at worst disconnects.
   */
  ByteBuffer encryptFrame(SSLEngine engine, ByteBuffer plaintext) throws SSLException {
    int plaintextBytes = plaintext.remaining();
    records = ensureCapacity(records, plaintextBytes + plaintextBytes / 64 + MAX_TLS_RECORD_BYTES);
    while (plaintext.hasRemaining()) {
      SSLEngineResult result = engine.wrap(plaintext, records);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("cannot encrypt a frame: " + result);
      }
    }
    return records.flip();
  }

  private static ByteBuffer ensureCapacity(ByteBuffer buffer, int capacity) {
    return buffer.capacity() >= capacity
        ? buffer.clear()
        : ByteBuffer.allocateDirect(2 * Integer.highestOneBit(capacity - 1));
  }
}
