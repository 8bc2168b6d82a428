# STOP-43: each lost connection stalled a client four times as long

Independent testing of 0.2.0 found it. When a firewall silently dropped the open connections, a Java reader stalled for 11 s and then for 41 s.
Both clients took a silent connection to a reachable gateway for a slow link, and extended its timeout for good.

| Client | Rule now |
|---|---|
| Java | A download's bytes are visible, so it never extends the timeout. An upload's are not, so it still does, until an upload gets a prompt reply |
| Python | pyarrow shows no bytes. A stream extends its ping timeout only if messages still arrived, or if the call failed soon after its start |

Resetting after any progress was rejected for Python: a stream that needs 160 s would return to 40 s after each batch. The cost is one more attempt of 10 s when an established Python stream meets a slow link.

The tests are `SlowLinkTest.replacesEachSilentConnectionAfterTheSameTimeout` and `test_keeps_the_ping_timeout_of_a_stream_whose_connections_are_lost`.
