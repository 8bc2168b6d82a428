package io.foldlake.flink.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/**
 * The checkpointed state of a {@link BucketEnumerator}.
 *
 * @param pinName the pin that keeps {@code startSnapshotId} while it is being scanned
 * @param isScanning whether a bucket may still need that snapshot
 * @param filterHash identifies the filters, on which the row counts of unfinished scans depend
 * @param fieldIds the field ids of the columns that the job has read, by name; empty in version 1
 */
record EnumeratorState(
    String tableId,
    String pinName,
    long startSnapshotId,
    boolean isScanning,
    int filterHash,
    List<BucketSplit> unassignedSplits,
    Map<String, Integer> fieldIds) {
  static final int VERSION = 2;

  void writeState(DataOutputView output) throws IOException {
    output.writeUTF(tableId);
    output.writeUTF(pinName);
    output.writeLong(startSnapshotId);
    output.writeBoolean(isScanning);
    output.writeInt(filterHash);
    output.writeInt(unassignedSplits.size());
    for (BucketSplit split : unassignedSplits) {
      split.writeSplit(output);
    }
    output.writeInt(fieldIds.size());
    for (Map.Entry<String, Integer> column : fieldIds.entrySet()) {
      output.writeUTF(column.getKey());
      output.writeInt(column.getValue());
    }
  }

  static EnumeratorState readState(DataInputView input, int version) throws IOException {
    EnumeratorState state =
        new EnumeratorState(
            input.readUTF(),
            input.readUTF(),
            input.readLong(),
            input.readBoolean(),
            input.readInt(),
            new ArrayList<>(),
            new HashMap<>());
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      state.unassignedSplits().add(BucketSplit.readSplit(input));
    }
    int columnCount = version == 1 ? 0 : input.readInt();
    for (int index = 0; index < columnCount; index++) {
      state.fieldIds().put(input.readUTF(), input.readInt());
    }
    return state;
  }
}
