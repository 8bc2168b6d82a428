package io.foldlake.flink.sink;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.runtime.typeutils.InternalSerializers;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * Lets a row return to the result at a lower version under {@code partial_update}. A retracted row
 * that has another writer's values keeps its version, which only a retraction in the same commit as
 * the upsert can lower. So this operator remembers the retracted version, and repeats the
 * retraction.
 */
@SuppressWarnings("NullAway.Init")
final class VersionResetOperator extends AbstractStreamOperator<RowData>
    implements OneInputStreamOperator<RowData, RowData> {
  private static final long serialVersionUID = 1;

  private final RowType rowType;
  private final int versionIndex;
  private final RowData.FieldGetter[] getters;

  /** Set while the key is not in the result. */
  private transient ValueState<Object> retractedVersion;

  /**
   * The highest version from which each key was lowered since the last checkpoint. If a commit
   * retracts the key again, its row keeps that version.
   */
  private transient Map<Object, Object> loweredVersions;

  private VersionResetOperator(RowType rowType, int versionIndex) {
    this.rowType = rowType;
    this.versionIndex = versionIndex;
    getters = new RowData.FieldGetter[rowType.getFieldCount()];
    Arrays.setAll(getters, index -> RowData.createFieldGetter(rowType.getTypeAt(index), index));
  }

  static SingleOutputStreamOperator<RowData> addOperator(
      DataStream<RowData> input, SinkSettings settings) {
    return ChangeOrder.partitionByKey(input, settings.rowType(), settings.primaryKey())
        .transform(
            "VersionReset",
            input.getType(),
            new VersionResetOperator(settings.rowType(), settings.versionFieldIndex()));
  }

  @Override
  public void open() throws Exception {
    retractedVersion =
        getPartitionedState(
            new ValueStateDescriptor<>(
                "retracted-version",
                InternalSerializers.<Object>create(rowType.getTypeAt(versionIndex))));
    loweredVersions = new HashMap<>();
  }

  @Override
  public void processElement(StreamRecord<RowData> element) throws Exception {
    RowData row = element.getValue();
    // The sink refuses a row without a version.
    if (!row.isNullAt(versionIndex)) {
      Object version = requireNonNull(getters[versionIndex].getFieldOrNull(row));
      if (RowDataUtil.isRetractMsg(row)) {
        retractedVersion.update(
            selectHigher(version, loweredVersions.getOrDefault(getCurrentKey(), version)));
      } else {
        resetVersion(row, version);
      }
    }
    output.collect(element);
  }

  private void resetVersion(RowData upsert, Object version) throws IOException {
    Object storedVersion = retractedVersion.value();
    if (storedVersion == null) {
      return;
    }
    retractedVersion.clear();
    if (!selectHigher(version, storedVersion).equals(version)) {
      loweredVersions.merge(getCurrentKey(), storedVersion, VersionResetOperator::selectHigher);
      GenericRowData retraction = new GenericRowData(RowKind.UPDATE_BEFORE, getters.length);
      for (int index = 0; index < getters.length; index++) {
        retraction.setField(
            index, index == versionIndex ? storedVersion : getters[index].getFieldOrNull(upsert));
      }
      output.collect(new StreamRecord<>(retraction));
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    loweredVersions.clear();
  }

  /** Flink's classes of integers, dates and timestamps are all comparable. */
  @SuppressWarnings("unchecked")
  static Object selectHigher(Object first, Object second) {
    return ((Comparable<Object>) first).compareTo(second) >= 0 ? first : second;
  }
}
