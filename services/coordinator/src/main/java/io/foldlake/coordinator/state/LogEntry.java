package io.foldlake.coordinator.state;

import org.jspecify.annotations.Nullable;

/**
 * One entry of the replicated log.
 *
 * @param timeMillis the cluster time, the only time that the state machine uses
 * @param requestId null for a conditional command that the leader issues itself
 */
public record LogEntry(long timeMillis, @Nullable RequestId requestId, Command command) {
  private static final RecordEnvelope<LogEntry> ENVELOPE =
      new RecordEnvelope<>("FLCE", 6, LogEntry.class);

  public byte[] encodeEntry() {
    return ENVELOPE.encodeRecord(this);
  }

  public static LogEntry decodeEntry(byte[] bytes) {
    return ENVELOPE.decodeRecord(bytes);
  }
}
