package io.foldlake.flink.sink;

import io.foldlake.flink.ConnectorOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.jspecify.annotations.Nullable;

/** The {@code sink.*} options of a statement. */
public record SinkOptions(
    boolean isReplayAllowed,
    @Nullable Boolean requestsBeforeImages,
    boolean hasDisjointKeys,
    boolean isEmptyAggregateAllowed,
    boolean areLateChangesAllowed) {

  public static SinkOptions parseOptions(ReadableConfig options) {
    return new SinkOptions(
        options.get(ConnectorOptions.SINK_ALLOW_REPLAY),
        options.getOptional(ConnectorOptions.SINK_BEFORE_IMAGES).orElse(null),
        options.get(ConnectorOptions.SINK_DISJOINT_KEYS),
        options.get(ConnectorOptions.SINK_ALLOW_EMPTY_AGGREGATE),
        options.get(ConnectorOptions.SINK_ALLOW_LATE_CHANGES));
  }
}
