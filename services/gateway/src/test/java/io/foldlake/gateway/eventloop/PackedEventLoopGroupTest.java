package io.foldlake.gateway.eventloop;

import static io.foldlake.gateway.eventloop.PackedEventLoopGroup.MAX_PACKED_CONNECTION_COUNT;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedEventLoopGroupTest {
  @Test
  void spreadsConnectionsEvenlyOnceEveryEventLoopIsFull() {
    var group =
        new PackedEventLoopGroup(2, new DefaultThreadFactory("test"), NioIoHandler.newFactory());
    try {
      List<Channel> channels =
          Stream.generate(
                  () -> group.register(new NioSocketChannel()).syncUninterruptibly().channel())
              .limit(2 * MAX_PACKED_CONNECTION_COUNT + 6)
              .toList();

      assertThat(channels.stream().collect(groupingBy(Channel::eventLoop, counting())).values())
          .containsExactly(MAX_PACKED_CONNECTION_COUNT + 3L, MAX_PACKED_CONNECTION_COUNT + 3L);
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
