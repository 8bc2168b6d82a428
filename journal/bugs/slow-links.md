# STOP-11: a slow link counted as a failed gateway

## How it showed

An independent test of the clients limited a link to 4 or 8 Mbit/s. Python reads restarted without end, and a Java commit of 32 MB failed.

## Cause

Python's ping and Java's health check wait behind the data in their connection's socket buffers, and timed out after about 2 s.
Any stream that had lasted 1 s restarted the retry timeout, so no error came.

## Fix

Both clients ask the gateway on a second connection, which has no data. Java opens it only when a check is late after at least 32 KiB, so
that a paused node does not get a handshake from each idle client. The timeout of the data connection itself is 10 s, and four times as
long after each expiry, so a dead connection is still replaced and any working link gets through.

Only new rows, or a changelog stream that was idle between two snapshots, restart the retry timeout.

Counting received bytes as signs of life was not chosen: it does not cover an upload, and pyarrow does not expose them.

The cost is the second connection. If only the data connection is dead, its calls now move after 10 s rather than about 3 s.

## Test

`StreamRetryTest` and `python/tests/test_gateway_health.py`. Neither shapes a real link.
