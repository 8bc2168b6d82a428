package io.foldlake.flink.source;

import java.io.IOException;
import java.io.Serializable;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/**
 * The position of one bucket.
 *
 * @param snapshotId the snapshot that is being scanned, or the last one that was emitted
 * @param isScanning whether rows of that snapshot remain to be emitted
 * @param scannedRowCount the rows of the scan that were emitted
 */
record BucketSplit(int bucket, long snapshotId, boolean isScanning, long scannedRowCount)
    implements SourceSplit, Serializable {

  @Override
  public String splitId() {
    return Integer.toString(bucket);
  }

  BucketSplit addScannedRows(int rowCount) {
    return new BucketSplit(bucket, snapshotId, true, scannedRowCount + rowCount);
  }

  BucketSplit completeSnapshot(long completedSnapshotId) {
    return new BucketSplit(bucket, completedSnapshotId, false, 0);
  }

  void writeSplit(DataOutputView output) throws IOException {
    output.writeInt(bucket);
    output.writeLong(snapshotId);
    output.writeBoolean(isScanning);
    output.writeLong(scannedRowCount);
  }

  static BucketSplit readSplit(DataInputView input) throws IOException {
    return new BucketSplit(
        input.readInt(), input.readLong(), input.readBoolean(), input.readLong());
  }
}
