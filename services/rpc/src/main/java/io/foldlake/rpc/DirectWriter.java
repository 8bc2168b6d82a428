package io.foldlake.rpc;

import static java.util.Objects.requireNonNull;

import io.foldlake.runtime.WorkClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Lets any thread write to an idle socket, which saves a wake-up of the event loop. The socket has
 * one owner at a time, and no thread waits for it: a caller that is refused uses the event loop,
 * and the event loop is resumed later. Thread-safe. See journal/cheap-messages.md.
 *
 * <p>Callers write to a duplicate of the channel's descriptor. Netty can close its own at any time,
 * and a write to that number could then reach another file.
 */
final class DirectWriter {
  /** A message that follows another one so closely is cheaper in a batch of the event loop. */
  private static final long MIN_WRITE_INTERVAL_NANOS = 20_000;

  private enum Owner {
    NONE,
    EVENT_LOOP,
    CALLER
  }

  private final Channel channel;
  private final Runnable resumeWrites;
  private final Consumer<Throwable> failureHandler;

  // Guarded by this. While a caller is the owner, it can read socket and tlsEngine without the
  // lock.
  private Owner owner = Owner.EVENT_LOOP;
  private boolean isEventLoopWaiting;
  private boolean isClosed;
  private long releasedAtNanos = System.nanoTime();
  private @Nullable Socket socket;
  private @Nullable SSLEngine tlsEngine;

  /** {@code resumeWrites} and {@code failureHandler} run on the event loop. */
  DirectWriter(Channel channel, Runnable resumeWrites, Consumer<Throwable> failureHandler) {
    this.channel = channel;
    this.resumeWrites = resumeWrites;
    this.failureHandler = failureHandler;
  }

  /** If this returns false, {@code resumeWrites} runs when the event loop has become the owner. */
  synchronized boolean tryAcquireForEventLoop() {
    isEventLoopWaiting = owner == Owner.CALLER;
    if (!isEventLoopWaiting) {
      owner = Owner.EVENT_LOOP;
    }
    return !isEventLoopWaiting;
  }

  /** Called by the event loop when the kernel has all its messages, so after the TLS handshake. */
  synchronized void releaseFromEventLoop() {
    if (socket == null && channel.isOpen() && channel instanceof EpollSocketChannel epollChannel) {
      socket = Descriptors.duplicateSocket(epollChannel);
      SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
      tlsEngine = tlsHandler == null ? null : tlsHandler.engine();
    }
    if (socket != null && owner == Owner.EVENT_LOOP) {
      owner = Owner.NONE;
    }
  }

  private synchronized boolean tryAcquireForCaller() {
    if (owner != Owner.NONE
        || isClosed
        || System.nanoTime() - releasedAtNanos < MIN_WRITE_INTERVAL_NANOS) {
      return false;
    }
    owner = Owner.CALLER;
    return true;
  }

  /**
   * Sends {@code message} as one frame, or returns false. Never blocks or throws: a failure closes
   * the connection. The event loop writes the bytes that the kernel does not accept.
   */
  boolean tryWriteMessage(OutboundMessage message, WorkClass workClass) {
    FrameEncoder encoder = FrameEncoder.tryAcquire();
    if (encoder == null) {
      return false;
    }
    try {
      if (!tryAcquireForCaller()) {
        return false;
      }
      ByteBuffer frame = encoder.encodeFrame(message, workClass);
      writeAndRelease(tlsEngine == null ? frame : encoder.encryptFrame(tlsEngine, frame));
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      close();
      NettyTransport.executeIfRunning(channel.eventLoop(), () -> failureHandler.accept(e));
      releaseFromCaller();
    } finally {
      encoder.release();
    }
    return true;
  }

  private void writeAndRelease(ByteBuffer bytes) throws IOException {
    bytes.position(requireNonNull(socket).send(bytes, 0, bytes.limit()));
    if (bytes.hasRemaining()) {
      ByteBuf remainder = Unpooled.copiedBuffer(bytes);
      channel.eventLoop().execute(() -> writeRemainder(remainder));
    } else {
      releaseFromCaller();
    }
  }

  private void writeRemainder(ByteBuf remainder) {
    // A write from the first context bypasses every handler. A closed channel has no context.
    ChannelHandlerContext context = channel.pipeline().firstContext();
    if (context == null) {
      remainder.release();
      releaseFromCaller();
      return;
    }
    var _ =
        context
            .writeAndFlush(remainder)
            .addListener(write -> {
              if (!write.isSuccess()) {
                failureHandler.accept(write.cause());
              }
              releaseFromCaller();
            });
  }

  private void releaseFromCaller() {
    boolean mustResume;
    synchronized (this) {
      mustResume = isEventLoopWaiting;
      isEventLoopWaiting = false;
      owner = mustResume ? Owner.EVENT_LOOP : Owner.NONE;
      releasedAtNanos = System.nanoTime();
      if (isClosed) {
        close();
      }
    }
    if (mustResume) {
      NettyTransport.executeIfRunning(channel.eventLoop(), resumeWrites);
    }
  }

  /** Refuses further callers, and closes the duplicate descriptor as soon as none uses it. */
  synchronized void close() {
    isClosed = true;
    if (socket != null && owner != Owner.CALLER) {
      try {
        socket.close();
      } catch (IOException e) {
        LoggerFactory.getLogger(DirectWriter.class).debug("Cannot close socket={}", socket, e);
      }
    }
  }

  /** Loaded only on Linux. */
  @SuppressWarnings("restricted")
  private static final class Descriptors {
    private static final MethodHandle DUP =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("dup"),
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    /** Returns null if the process has reached its limit of descriptors. */
    static @Nullable Socket duplicateSocket(EpollSocketChannel channel) {
      try {
        int descriptor = (int) DUP.invokeExact(channel.fd().intValue());
        return descriptor < 0 ? null : new Socket(descriptor);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot duplicate the descriptor of channel=" + channel, e);
      }
    }
  }
}
