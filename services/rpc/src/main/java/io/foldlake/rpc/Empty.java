package io.foldlake.rpc;

/** A request or response without content. */
public record Empty() {}
