package io.foldlake.flink.sink;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.Types;

/**
 * The identity of a sink, and the checkpoints that its state descends from. A commit of any other
 * checkpoint has rows that the state knows nothing of.
 *
 * @param sinkId the run that started without state, which names the sink's writers
 * @param lastCheckpointIds the last checkpoint of each run that the state includes
 */
record SinkHistory(String sinkId, String tableId, Map<String, Long> lastCheckpointIds) {
  private static final String SINK_ID = "sink_id";
  private static final String TABLE_ID = "table_id";
  private static final String VERSION = "version";
  private static final String RUN_PREFIX = "run/";

  static BroadcastState<String, String> openState(OperatorStateStore store) throws Exception {
    return store.getBroadcastState(new MapStateDescriptor<>("history", Types.STRING, Types.STRING));
  }

  static SinkHistory decodeState(BroadcastState<String, String> state) throws Exception {
    Map<String, String> entries = new HashMap<>();
    state.entries().forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
    if (!"1".equals(entries.get(VERSION))) {
      throw new IllegalStateException(
          "The sink's state has version=" + entries.get(VERSION) + ", expected version=1");
    }
    Map<String, Long> lastCheckpointIds = new HashMap<>();
    entries.forEach((key, value) -> {
      if (key.startsWith(RUN_PREFIX)) {
        lastCheckpointIds.put(key.substring(RUN_PREFIX.length()), Long.parseLong(value));
      }
    });
    return new SinkHistory(
        requireNonNull(entries.get(SINK_ID)),
        requireNonNull(entries.get(TABLE_ID)),
        lastCheckpointIds);
  }

  Map<String, String> encodeEntries() {
    Map<String, String> entries =
        new HashMap<>(Map.of(VERSION, "1", SINK_ID, sinkId, TABLE_ID, tableId));
    lastCheckpointIds.forEach((runId, id) -> entries.put(RUN_PREFIX + runId, id.toString()));
    return entries;
  }

  SinkHistory addCheckpoint(String runId, long checkpointId) {
    Map<String, Long> extended = new HashMap<>(lastCheckpointIds);
    extended.merge(runId, checkpointId, Math::max);
    return new SinkHistory(sinkId, tableId, extended);
  }

  boolean containsPosition(CommitPosition position) {
    return position.checkpointId() <= lastCheckpointIds.getOrDefault(position.runId(), -1L);
  }

  String getWriterId(int writerIndex) {
    return getRegistryId() + "-" + writerIndex;
  }

  /** Returns the writer of the {@link CheckpointRegister}. */
  String getCheckpointWriterId() {
    return getRegistryId() + "-checkpoint";
  }

  /** Returns the writer whose source position is the highest parallelism that the sink has had. */
  String getRegistryId() {
    return "flink-" + sinkId;
  }
}
