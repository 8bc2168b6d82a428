package io.foldlake.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * The stored position of a consumer, and its distance from the latest snapshot.
 *
 * @param expiresInMillis the least time until it expires if it does not move; null if it has
 *     nothing to read or has expired
 */
public record ConsumerDescription(
    String consumer,
    long snapshotId,
    long lagSnapshots,
    @JsonProperty("lag_ms") long lagMillis,
    @JsonProperty("expires_in_ms") @Nullable Long expiresInMillis,
    @JsonProperty("expired") boolean isExpired) {}
