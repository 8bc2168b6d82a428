package io.foldlake.rpc;

import io.foldlake.runtime.WorkClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a socket. The lanes take turns of at most {@link #TURN_BYTES}, so a small message
 * waits for two turns and the socket buffer, never for a whole large message.
 *
 * <p>Confined to the channel's I/O thread, except for {@link #tryWriteDirectly}.
 */
@SuppressWarnings("FutureReturnValueIgnored")
abstract class Connection extends ChannelInboundHandlerAdapter {
  static final int TURN_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(5);
  private static final AtomicLong NEXT_WARNING_NANOS = new AtomicLong(System.nanoTime());

  final Channel channel;
  final SendQuota quota;
  final TransportCounters counters;

  /** The class of all calls on this socket. The answering end takes it from the first message. */
  WorkClass workClass = WorkClass.COMMIT;

  private final FrameReader reader;
  private final List<SequencedSet<OutboundMessage>> lanes = new ArrayList<>();
  private final DirectWriter directWriter;
  private final ChannelFutureListener writeListener = this::finishWrite;
  private boolean isWriteScheduled;

  /** The buffers in the pipeline that the kernel has not accepted yet. */
  private int pendingWriteCount;

  Connection(
      Channel channel, SendQuota quota, ReceiveQuota receiveQuota, TransportCounters counters) {
    this.reader = new FrameReader(receiveQuota, this::handleMessage);
    this.channel = channel;
    this.quota = quota;
    this.counters = counters;
    directWriter = new DirectWriter(channel, this::scheduleWrite, this::closeAfterFailure);
    for (int lane = 0; lane < OutboundMessage.LANE_COUNT; lane++) {
      lanes.add(new LinkedHashSet<>());
    }
  }

  abstract void handleMessage(FrameHeader header, byte[] message);

  /** Builds the pipeline. It holds a plain byte stream, so a TLS handler can precede it. */
  final void installHandlers(Duration idleTimeout) {
    channel
        .pipeline()
        .addLast(new IdleStateHandler(idleTimeout.toMillis(), 0, 0, TimeUnit.MILLISECONDS), this);
    channel
        .closeFuture()
        .addListener(_ -> {
          directWriter.close();
          discardQueuedMessages();
          // A close can occur inside a read, which still uses the partial messages.
          NettyTransport.executeIfRunning(channel.eventLoop(), reader::discardPartialMessages);
        });
  }

  /**
   * Sends {@code message} on the calling thread if the socket is idle, or returns false. The I/O
   * thread never does so: it batches its messages until its reads have ended. Nor does a thread
   * below {@code COMMIT} or the connection's class, since others wait while it is preempted.
   */
  final boolean tryWriteDirectly(OutboundMessage message, WorkClass threadClass) {
    int frameBytes = FrameHeader.SIZE_BYTES + message.sizeBytes;
    if (threadClass.compareTo(WorkClass.COMMIT) > 0
        || threadClass.compareTo(workClass) > 0
        || frameBytes > TURN_BYTES
        || channel.eventLoop().inEventLoop()
        || !directWriter.tryWriteMessage(message, workClass)) {
      return false;
    }
    counters.directWriteCount.increment();
    counters.getTraffic(workClass).sentBytes().add(frameBytes);
    return true;
  }

  /** Returns false if the quota refuses the message. A closed connection discards it. */
  final boolean enqueueMessage(OutboundMessage message) {
    if (!channel.isOpen()) {
      return true;
    }
    if (!quota.tryAcquire(message)) {
      return false;
    }
    lanes.get(message.lane).add(message);
    if (directWriter.tryAcquireForEventLoop()) {
      scheduleWrite();
    }
    return true;
  }

  /** Removes a message from its queue, unless a part of it was sent. */
  final void cancelMessage(OutboundMessage message) {
    if (message.getRemainingBytes() == message.sizeBytes
        && lanes.get(message.lane).remove(message)) {
      quota.release(message);
    }
  }

  private void discardQueuedMessages() {
    for (SequencedSet<OutboundMessage> lane : lanes) {
      lane.forEach(quota::release);
      lane.clear();
    }
  }

  private void scheduleWrite() {
    if (!isWriteScheduled) {
      isWriteScheduled = true;
      channel.eventLoop().execute(this::writeTurns);
    }
  }

  private void writeTurns() {
    boolean hasMore = false;
    if (channel.isActive()
        && channel.isWritable()
        && hasQueuedMessages()
        && directWriter.tryAcquireForEventLoop()) {
      try {
        for (SequencedSet<OutboundMessage> lane : lanes) {
          if (!lane.isEmpty()) {
            writeTurn(lane);
            hasMore |= !lane.isEmpty();
          }
        }
        channel.flush();
      } catch (RuntimeException | OutOfMemoryError e) {
        closeAfterFailure(e);
      }
    }
    isWriteScheduled = hasMore;
    if (hasMore) {
      // Unlike execute, schedule lets the event loop read its sockets before the task runs.
      channel.eventLoop().schedule(this::writeTurns, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void writeTurn(SequencedSet<OutboundMessage> lane) {
    int turnBytes = 0;
    for (Iterator<OutboundMessage> queued = lane.iterator();
        queued.hasNext() && turnBytes < TURN_BYTES; ) {
      turnBytes += FrameHeader.SIZE_BYTES + queued.next().getRemainingBytes();
    }
    turnBytes = Math.min(turnBytes, TURN_BYTES);
    ByteBuf output = channel.alloc().directBuffer(turnBytes, turnBytes);
    while (!lane.isEmpty()) {
      OutboundMessage message = lane.getFirst();
      // An empty first frame would start a message that cancelMessage still regards as unsent.
      if (output.writableBytes()
          < FrameHeader.SIZE_BYTES + Math.min(1, message.getRemainingBytes())) {
        break;
      }
      int frameBytes =
          Math.min(FrameHeader.SIZE_BYTES + message.getRemainingBytes(), output.writableBytes());
      message.writeFrame(
          output.nioBuffer(output.writerIndex(), frameBytes),
          workClass,
          frameBytes - FrameHeader.SIZE_BYTES);
      output.writerIndex(output.writerIndex() + frameBytes);
      if (message.getRemainingBytes() == 0) {
        quota.release(lane.removeFirst());
      }
    }
    counters.getTraffic(workClass).sentBytes().add(output.readableBytes());
    pendingWriteCount++;
    channel.write(output).addListener(writeListener);
  }

  private void finishWrite(ChannelFuture write) {
    pendingWriteCount--;
    if (!write.isSuccess()) {
      closeAfterFailure(write.cause());
    } else if (pendingWriteCount == 0 && !hasQueuedMessages() && !workClass.isElastic()) {
      directWriter.releaseFromEventLoop();
    }
  }

  private boolean hasQueuedMessages() {
    for (SequencedSet<OutboundMessage> lane : lanes) {
      if (!lane.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    scheduleWrite();
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      scheduleWrite();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    ByteBuf input = (ByteBuf) data;
    try {
      int sizeBytes = input.readableBytes();
      if (channel.isOpen()) {
        reader.readFrames(input);
      }
      counters.getTraffic(reader.workClass).receivedBytes().add(sizeBytes);
    } finally {
      input.release();
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      channel.close();
    } else if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.cause() instanceof SSLException failure
        && !(failure instanceof SslHandshakeTimeoutException)) {
      // The TLS handler closes the channel before it reports the exception.
      closeAfterFailure(
          new IllegalStateException(
              "the TLS handshake failed; all nodes need credentials of the same cluster: "
                  + failure.getMessage(),
              failure));
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    closeAfterFailure(failure);
  }

  void closeAfterFailure(Throwable failure) {
    if (!(failure instanceof IOException) && channel.isOpen() && tryClaimWarning()) {
      LOG.warn(
          "Closing the connection with peer={}: {}", channel.remoteAddress(), failure.toString());
    }
    channel.close();
  }

  /** Anyone who reaches the port can cause failures, and must not fill the disk with the log. */
  private static boolean tryClaimWarning() {
    long nowNanos = System.nanoTime();
    long allowedNanos = NEXT_WARNING_NANOS.get();
    return nowNanos - allowedNanos >= 0
        && NEXT_WARNING_NANOS.compareAndSet(allowedNanos, nowNanos + WARNING_INTERVAL.toNanos());
  }
}
