package io.foldlake.coordinator;

import java.util.SortedMap;

/**
 * The record of one access token, which contains no secret.
 *
 * @param rights the name of a right by table pattern; empty for a revoked root token
 */
public record TokenState(
    String tokenId, String name, SortedMap<String, String> rights, long createdAtMillis) {}
