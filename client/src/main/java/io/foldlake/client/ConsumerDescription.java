package io.foldlake.client;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The stored position of a consumer, and its distance from the latest snapshot. */
public record ConsumerDescription(
    String consumer,
    long snapshotId,
    long lagSnapshots,
    @JsonProperty("lag_ms") long lagMillis,
    @JsonProperty("expired") boolean isExpired) {}
