package io.foldlake.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;

/** The resource use and the counters of one node process since it started. */
public record NodeStatistics(
    String id,
    long pid,
    @JsonProperty("cpu_ms") long cpuMillis,
    long rssBytes,
    Map<String, Long> counters) {}
