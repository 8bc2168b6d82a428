# STOP-43: each lost connection stalled a client four times as long

Independent testing of 0.2.0 found it. When a firewall silently dropped the open connections, a Java reader stalled for 11 s and then for 41 s.
Both clients took a silent connection to a reachable gateway for a slow link, and extended its timeout for good.

| Client | Rule now |
|---|---|
| Java | A download's bytes are visible, so it never extends the timeout. An upload's are not, so it still does, until an upload gets a prompt reply |
| Python | pyarrow shows no bytes. A stream extends its ping timeout only if messages still arrived, or if the call failed soon after its start |

Resetting after any progress was rejected for Python: a stream that needs 160 s would return to 40 s after each batch. The cost is one more attempt of 10 s when an established Python stream meets a slow link.

The tests are `SlowLinkTest.replacesEachSilentConnectionAfterTheSameTimeout` and `test_keeps_the_ping_timeout_of_a_stream_whose_connections_are_lost`.

## A stream that never adapted

A tester of this fix found that the Python rule missed a slow link. At 0.5 Mbit/s and a round trip of 1.3 s, a stream that had been idle got neither a commit of 1.5 MB nor an error.
A ping can time out at any moment of one long message, so each retry looked like a lost connection and restarted the retry timeout.

A second ping timeout without a new row in between now extends the timeout, unless the call was silent for 640 s, the longest timeout. A larger threshold for "soon after the start" was rejected, since it only moves the gap.
The cost: the stream of an idle table that loses two connections within 640 s waits 40 s for the next loss. The test is `test_extends_the_ping_timeout_of_a_stream_whose_retries_get_no_further`.
