package io.foldlake.gateway.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryHandlersTest {
  /** Fails in each flush, as TLS does when it cannot allocate a record. */
  private static final class FailingEncoder extends ChannelOutboundHandlerAdapter {
    private int flushCount;

    @Override
    public void flush(ChannelHandlerContext context) {
      flushCount++;
      context.fireExceptionCaught(new OutOfMemoryError("injected"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesWithoutAnotherFlushWhenAllocationFails(boolean failsInHttp2) {
    Http2ConnectionHandler http2 =
        new Http2ConnectionHandlerBuilder().frameListener(new Http2FrameAdapter()).build();
    var channel = new EmbeddedChannel(new AllocationFailureHandler(), http2);
    channel.writeInbound(Http2CodecUtil.connectionPrefaceBuf());
    var encoder = new FailingEncoder();
    channel.pipeline().addFirst(encoder);
    if (failsInHttp2) {
      http2.onError(channel.pipeline().context(http2), false, new OutOfMemoryError("injected"));
    } else {
      channel.flush();
    }
    assertThat(channel.isOpen()).isFalse();
    assertThat(encoder.flushCount).isEqualTo(failsInHttp2 ? 0 : 1);
  }

  @Test
  void passesOnOnlyTheFlushesThatFollowAWrite() {
    List<String> events = new ArrayList<>();
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                events.add("flush");
                context.flush();
              }
            },
            new EmptyFlushFilter());
    channel.flush();
    assertThat(events).isEmpty();

    var _ =
        channel
            .pipeline()
            .write("first")
            .addListener(_ -> {
              var _ = channel.pipeline().write("second");
            });
    channel.flush();
    channel.flush();
    channel.flush();

    assertThat(events).hasSize(2);
    assertThat(channel.outboundMessages()).containsExactly("first", "second");
  }

  @Test
  void pausesReadsAndThenClosesAsOverflowGrows() {
    var overflowBytes = new AtomicLong();
    var channel = new EmbeddedChannel(new ReadLimiter(overflowBytes::get));
    channel.freezeTime();
    channel.writeInbound("first");
    assertThat(channel.config().isAutoRead()).isTrue();
    overflowBytes.set(ReadLimiter.CLOSE_OVERFLOW_BYTES);
    channel.writeInbound("second");
    assertThat(channel.config().isAutoRead()).isFalse();
    channel.advanceTimeBy(ReadLimiter.PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    assertThat(channel.config().isAutoRead()).isTrue();
    overflowBytes.incrementAndGet();
    ByteBuf discarded = Unpooled.buffer(1);
    channel.writeInbound(discarded);
    assertThat(channel.isOpen()).isFalse();
    assertThat(discarded.refCnt()).isZero();
    assertThat(channel.inboundMessages()).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000, 16_384})
  void preservesBytesAndCopiesSplitPayloadsExactly(int recordBytes) {
    var random = new Random(recordBytes);
    ByteBuf sent = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    for (int payloadBytes : new int[] {0, 5, 16_384, 16_384, 0, 300, 16_384, 1}) {
      byte[] headerTailAndPayload = new byte[6 + payloadBytes];
      random.nextBytes(headerTailAndPayload);
      sent.writeMedium(payloadBytes).writeBytes(headerTailAndPayload);
    }
    var channel = new EmbeddedChannel(new FrameAligner());
    while (sent.isReadable()) {
      channel.writeInbound(sent.readBytes(Math.min(recordBytes, sent.readableBytes())));
    }
    ByteBuf received = Unpooled.buffer();
    List<Integer> capacities = new ArrayList<>();
    for (ByteBuf part = channel.readInbound(); part != null; part = channel.readInbound()) {
      capacities.add(part.capacity());
      received.writeBytes(part);
      part.release();
    }
    assertThat(received).isEqualTo(sent.readerIndex(0));
    assertThat(capacities).filteredOn(capacity -> capacity == 16_384).hasSize(3);
  }
}
