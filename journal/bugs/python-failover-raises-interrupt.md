# A Python failover raised KeyboardInterrupt without a signal

A tester of the fix of STOP-38 found it before any release: when a gateway paused during `get_row` or `run_query`, 6 of 6 calls raised `KeyboardInterrupt`.
That fix cancels the reader of an abandoned call. pyarrow's `FlightStreamReader.read_all` takes every cancellation for a signal, and calls `PyErr_SetInterrupt`, on whichever thread it runs.
A process that a shell has started with `&` ignores SIGINT, and does not show the fault.

`read_all_rows` calls the base class's `read_all`, which handles no signals. The client needs none there, since these calls run on background threads. It costs nothing.

The test is `test_raises_no_signal_when_it_cancels_the_query_of_a_failed_gateway`.
