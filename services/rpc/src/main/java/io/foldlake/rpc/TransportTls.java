package io.foldlake.rpc;

import io.netty.handler.ssl.SslContext;

/** The two ends of mutual TLS between nodes. */
public record TransportTls(SslContext serverContext, SslContext clientContext) {}
