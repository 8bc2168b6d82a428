package io.foldlake.flink.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/**
 * The checkpointed state of a {@link BucketEnumerator}.
 *
 * @param pinName the pin that keeps {@code startSnapshotId} while it is being scanned
 * @param isScanning whether a bucket may still need that snapshot
 * @param filterHash identifies the filters, on which the row counts of unfinished scans depend
 */
record EnumeratorState(
    String tableId,
    String pinName,
    long startSnapshotId,
    boolean isScanning,
    int filterHash,
    List<BucketSplit> unassignedSplits) {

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
  }

  static EnumeratorState readState(DataInputView input) throws IOException {
    EnumeratorState state =
        new EnumeratorState(
            input.readUTF(),
            input.readUTF(),
            input.readLong(),
            input.readBoolean(),
            input.readInt(),
            new ArrayList<>());
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      state.unassignedSplits().add(BucketSplit.readSplit(input));
    }
    return state;
  }
}
