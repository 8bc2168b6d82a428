package io.foldlake.flink.source;

import org.apache.flink.api.common.eventtime.TimestampAssigner;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkGeneratorSupplier;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.table.data.RowData;
import org.apache.flink.util.clock.RelativeClock;
import org.apache.flink.util.clock.SystemClock;

/**
 * Runs a table's watermark generator, and defers its watermarks. The rows of a scan and the changes
 * of a snapshot are in key order, so a watermark among them would make the rest late.
 */
final class SnapshotWatermarks {
  private final WatermarkGenerator<RowData> generator;
  private final DeferredOutput deferredOutput = new DeferredOutput();

  /** Keeps what the generator reports until the end of a snapshot. */
  private static final class DeferredOutput implements WatermarkOutput {
    long timestamp = Long.MIN_VALUE;
    boolean isIdle;

    @Override
    public void emitWatermark(Watermark watermark) {
      timestamp = Math.max(timestamp, watermark.getTimestamp());
    }

    @Override
    public void markIdle() {
      isIdle = true;
    }

    @Override
    public void markActive() {
      isIdle = false;
    }
  }

  SnapshotWatermarks(WatermarkStrategy<RowData> strategy, MetricGroup metrics) {
    generator =
        strategy.createWatermarkGenerator(
            new WatermarkGeneratorSupplier.Context() {
              @Override
              public MetricGroup getMetricGroup() {
                return metrics;
              }

              @Override
              public RelativeClock getInputActivityClock() {
                return SystemClock.getInstance();
              }
            });
  }

  void observeRow(RowData row) {
    deferredOutput.markActive();
    generator.onEvent(row, TimestampAssigner.NO_TIMESTAMP, deferredOutput);
  }

  /** Emits the watermark of the observed rows, or reports idleness. Call it between snapshots. */
  void emitWatermark(WatermarkOutput output) {
    generator.onPeriodicEmit(deferredOutput);
    output.emitWatermark(new Watermark(deferredOutput.timestamp));
    if (deferredOutput.isIdle) {
      output.markIdle();
    }
  }
}
