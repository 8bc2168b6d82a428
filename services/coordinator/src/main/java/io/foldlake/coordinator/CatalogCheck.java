package io.foldlake.coordinator;

import io.foldlake.cluster.PlacementMap;

/**
 * A catalog that the leader of {@code term} does not serve until it is compared with the store.
 *
 * @param outdatedVersion the state version at which the state was last found to be old, or 0
 */
public record CatalogCheck(
    long term, Catalog catalog, PlacementMap placement, long outdatedVersion) {}
