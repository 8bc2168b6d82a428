package io.foldlake.client;

import java.util.SortedMap;

/**
 * An access token, without its secret.
 *
 * @param rights the name of a right by table pattern; empty for a revoked root token
 * @param createdAt an ISO 8601 time
 */
public record TokenDescription(
    String tokenId, String name, SortedMap<String, String> rights, String createdAt) {}
