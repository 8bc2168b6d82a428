package io.foldlake.flink.source;

import io.foldlake.flink.ConnectorOptions.ScanMode;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.flink.api.connector.source.Source;

/**
 * What distinguishes the position of a source from those of the job's other sources.
 *
 * @param consumer empty if it has none
 * @param fieldIds of the columns that it reads, by name
 * @param startsWithScan whether it emits the table's rows when it starts without state
 */
public record ScanIdentity(
    String tableId,
    String consumer,
    int filterHash,
    Map<String, Integer> fieldIds,
    boolean startsWithScan) {
  /** Returns an empty result for a source of another connector. */
  public static Optional<ScanIdentity> findIdentity(Source<?, ?, ?> source) {
    return (source instanceof SingleReaderSource single ? single.source() : source)
            instanceof FoldlakeSource scan
        ? Optional.of(
            new ScanIdentity(
                scan.table().tableId(),
                Objects.requireNonNullElse(scan.settings().consumer(), ""),
                scan.hashFilters(),
                scan.fieldIds(),
                scan.settings().mode() == ScanMode.SNAPSHOT))
        : Optional.empty();
  }
}
