package io.foldlake.gateway;

import io.foldlake.security.NodeCredentials;
import io.foldlake.security.TokenService;

/** What a gateway with credentials needs for TLS and for checking tokens. */
public record GatewaySecurity(NodeCredentials credentials, TokenService tokens) {}
