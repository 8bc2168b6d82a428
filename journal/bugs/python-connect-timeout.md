# STOP-45: Python could not connect over a round trip of 700 ms

Independent testing of 0.2.0 found it. `grpc.min_reconnect_backoff_ms`, which the client set to 2 s, is gRPC's timeout for connecting, and TLS needs three round trips.
It now equals the connection's ping timeout, at first 10 s. A single address that drops packets therefore takes longer to report.
The test is `test_connects_over_a_link_whose_handshake_takes_three_seconds`.
