package io.foldlake.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a slow link from a failed gateway. A health check waits behind the data in its connection's
 * socket buffers, so the probe repeats it on a second connection, which has none. Thread-safe.
 */
final class LinkProbe {
  /** Less data than this delays no health check. */
  static final long MIN_QUEUED_BYTES = 32 << 10;

  private static final long CHECK_TIMEOUT_SECONDS = 10;

  private final Supplier<ManagedChannel> channelFactory;
  private final AtomicLong transferredBytes = new AtomicLong();

  private @Nullable ManagedChannel channel;
  private long checkNanos = System.nanoTime();
  private volatile long lastReplyNanos = System.nanoTime();
  private volatile long lastInboundNanos = System.nanoTime();
  private volatile long drainedBytes;
  private volatile boolean isChecking;

  LinkProbe(Supplier<ManagedChannel> channelFactory) {
    this.channelFactory = channelFactory;
  }

  /**
   * Returns options with which a call of the main connection counts its bytes, and runs {@code
   * inboundListener} for each part of a message that it receives.
   */
  CallOptions addByteCounter(CallOptions options, Runnable inboundListener) {
    return options.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
              @Override
              public void inboundWireSize(long sizeBytes) {
                transferredBytes.addAndGet(sizeBytes);
                if (sizeBytes > 0) {
                  lastInboundNanos = System.nanoTime();
                  inboundListener.run();
                }
              }

              @Override
              public void outboundWireSize(long sizeBytes) {
                transferredBytes.addAndGet(sizeBytes);
              }
            };
          }
        });
  }

  /** Returns for how long the main connection has received no byte of any message. */
  long getInboundSilenceNanos(long nowNanos) {
    return nowNanos - lastInboundNanos;
  }

  /** Returns whether the main connection has carried data since it was last seen to be drained. */
  boolean canHaveQueuedData() {
    return transferredBytes.get() - drainedBytes >= MIN_QUEUED_BYTES;
  }

  long getTransferredBytes() {
    return transferredBytes.get();
  }

  /** Records that a health check which followed {@code sizeBytes} was answered without delay. */
  void recordDrainedBytes(long sizeBytes) {
    drainedBytes = sizeBytes;
  }

  long getSilenceNanos(long nowNanos) {
    return nowNanos - lastReplyNanos;
  }

  /** Starts a health check, unless one is running or recent. */
  synchronized void startCheck(long nowNanos) {
    if (isChecking || nowNanos - checkNanos < Gateway.SILENCE_NANOS) {
      return;
    }
    if (channel == null) {
      channel = channelFactory.get();
    }
    channel.resetConnectBackoff();
    isChecking = true;
    checkNanos = nowNanos;
    FlightMethod method = FlightMethod.DO_ACTION;
    ClientCall<byte[], byte[]> call =
        channel.newCall(
            method.getDescriptor(),
            method.getCallOptions().withDeadlineAfter(CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(byte[] message) {
            lastReplyNanos = System.nanoTime();
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            isChecking = false;
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(Gateway.encodeAction("check_health", Json.encodeObject()));
    call.halfClose();
  }

  synchronized void closeConnection() {
    if (channel != null) {
      channel.shutdownNow();
      channel = null;
    }
  }
}
