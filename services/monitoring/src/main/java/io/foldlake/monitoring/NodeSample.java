package io.foldlake.monitoring;

import io.foldlake.server.LatencyHistogram;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The counters of one node process since it started.
 *
 * @param latencies by operation: {@code commit}, {@code delivery} and {@code lookup}
 */
public record NodeSample(
    long pid,
    long cpuMillis,
    long residentBytes,
    SortedMap<String, Long> counters,
    SortedMap<String, LatencyHistogram.Counts> latencies,
    @Nullable WaitSample waits) {}
