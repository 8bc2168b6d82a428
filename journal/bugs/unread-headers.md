# K27: unread responses to `HEAD` held a node's HTTP slots

The journal of [bad clients](../bad-clients.md) had reasoned that pipelined `HEAD` requests with a valid token hold a slot for 15 minutes if their
responses are never read. A test with 40 such connections confirmed that their writes stay blocked.

## Cause

`HttpRequestExecutor` interrupts stalled writes, but saw only those to the body's stream. The JDK's server writes headers past that stream.

## Fix

Handlers get a `WatchedHttpExchange`, which also reports `sendResponseHeaders` as a write. That covers every handler, and other responses without a
body. Closing the connection after each `HEAD` would have cost S3 clients a TLS handshake for each file.

## Test

`HttpEndpointTest.interruptsWritesOfHeadersThatAreNeverRead`.
