# STOP-46: the gateway closed clients on a slow link as stalled

**Found by** independent testing of 0.2.0. Of 48 downloads that shared 20 Mbit/s, 9 to 14 were truncated, although none paused for more than 2.8 s. A scan at
1 Mbit/s lost its connection while the gateway was refusing other scans.

**Cause.** Both ports measured progress in units that take over 5 s on such a link. HTTP waited for a whole write, and the kernel reports a socket as writable only
once a third of its buffer is free. gRPC reports only whole messages, of up to 3 MiB, as sent.

**Fix.** Progress is what the socket accepts.

- HTTP tries a write once a second, and 16 KiB in 5 s are progress. The same mistake closed every response after 15 minutes; that timeout now restarts while the body advances.
- Flight counts a connection's output for its blocked calls, but only up to the sum of their backlogs. A stalled call beside a busy one is therefore still found.

Counting each HTTP/2 stream's frames would be exact. It was rejected because it needs a parser of all output, as gRPC has no hook.

**Limits.** gRPC's channel cannot be made to try a write. If a link slows after the kernel has grown the send buffer, a third of that buffer can still take over 5 s.
A client that reads slowly holds its memory longer, as it must. The restart of the 15-minute timeout has no test.

**Cost.** One addition for each buffer that a Flight connection writes; it was not timed.

**Tests.** `HttpServerTest.keepsManyClientsThatReadSlowly`, `StallMonitorTest`.
