package io.foldlake.server.access;

import io.foldlake.cluster.ClusterView;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The open committer channels of a gateway, by table id. Thread-safe. */
final class OpenChannels {
  /** An open channel keeps its table active, so many must not stay unused. */
  private static final int MAX_UNUSED_CHANNEL_COUNT = 2048;

  private static final long SHORT_IDLE_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  private final Map<String, CommitterChannel> channels = new ConcurrentHashMap<>();
  private final long idleTimeoutNanos;
  private volatile boolean refusesCommits;

  OpenChannels(Duration idleTimeout) {
    idleTimeoutNanos = idleTimeout.toNanos();
  }

  void addChannel(String tableId, CommitterChannel channel) {
    channels.put(tableId, channel);
  }

  void removeChannel(String tableId, CommitterChannel channel) {
    channels.remove(tableId, channel);
  }

  /** Returns how long a channel stays open after its last use. */
  long getIdleTimeoutNanos() {
    return channels.size() > MAX_UNUSED_CHANNEL_COUNT
        ? Math.min(idleTimeoutNanos, SHORT_IDLE_TIMEOUT_NANOS)
        : idleTimeoutNanos;
  }

  void observeView(ClusterView view) {
    channels.values().forEach(channel -> channel.observeView(view));
  }

  void refuseCommits() {
    refusesCommits = true;
  }

  boolean refusesCommits() {
    return refusesCommits;
  }

  boolean hasCommits() {
    return channels.values().stream().anyMatch(CommitterChannel::hasCommits);
  }
}
