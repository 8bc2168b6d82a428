package io.foldlake.rpc;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Runs the liveness checks of all calling connections of one event loop in one wake-up. Confined to
 * that event loop.
 */
final class LivenessTicker {
  static final long TICK_MILLIS = 250;

  private final EventLoop eventLoop;
  private final List<ClientConnection> connections = new ArrayList<>();

  LivenessTicker(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Checks {@code connection} at every tick until it is closed. */
  void addConnection(ClientConnection connection) {
    if (connections.isEmpty()) {
      scheduleTick();
    }
    connections.add(connection);
  }

  private void scheduleTick() {
    var _ = eventLoop.schedule(this::checkConnections, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void checkConnections() {
    connections.removeIf(connection -> !connection.channel.isOpen());
    if (!connections.isEmpty()) {
      scheduleTick();
      List.copyOf(connections).forEach(ClientConnection::checkLiveness);
    }
  }
}
