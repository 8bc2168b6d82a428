# STOP-38: Python readers ignored signals, and interrupted queries kept running

Independent testing of 0.2.0 found both. A reader of an idle table still waited 15 s after three signals, and four interrupted queries held all of a gateway's slots.

pyarrow runs no signal handler while it waits for a message, and nothing cancelled an abandoned call. `to_arrow` also waited for its whole scan, and an
interrupt inside `Thread.start` became a `RuntimeError`.

`BackgroundCall` runs each wait of the main thread on another thread, and cancels the registered readers when it is abandoned, by an interrupt or a failover. It uses `_thread` and `SimpleQueue`, whose operations are atomic.
Cancelling the reader of `do_get` is not enough for a query: pyarrow returns it only with the schema, which a queued query has not sent. So a gateway also serves a
Flight SQL command on DoExchange, whose reader exists at once. That replaces the call of GetFlightInfo too. `run_query` therefore needs a gateway later than 0.2.0.

The cost is one thread start for each message that the main thread reads. The tests are `test_interrupts_the_reader_of_an_idle_table`, `test_cancels_an_interrupted_query` and
`test_interrupts_the_parallel_scan_of_a_gateway_that_keeps_refusing`.

On an overloaded machine (load average 140), in four alternating runs, a main thread read a backlog of one-row snapshots in 4.0 to 6.6 ms each, against 1.1 to 2.8 ms before.
Lookups took 17 to 20 ms, against 13 to 21 ms. Other threads read without the handoff. A thread for each stream that reads ahead should remove most of that cost, and was not tried.
