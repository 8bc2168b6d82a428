package io.foldlake.coordinator;

/** A catalog that the leader of {@code term} does not serve until it is compared with the store. */
public record CatalogCheck(long term, Catalog catalog) {}
