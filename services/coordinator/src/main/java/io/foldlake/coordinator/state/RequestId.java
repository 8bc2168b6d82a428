package io.foldlake.coordinator.state;

/**
 * Identifies all attempts of one command.
 *
 * @param clientId random, chosen once per client instance
 * @param lowestPendingSequence the client no longer waits for any lower sequence
 * @param observedVersion a state version that existed before the first attempt
 */
public record RequestId(
    long clientId, long sequence, long lowestPendingSequence, long observedVersion) {}
