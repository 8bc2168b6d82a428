# The promised times and the brief's load are missed (K28, K29, K31)

The project's own runs on separate machines showed these; docs/guarantees.md and docs/scale.md have the figures. No fix was attempted.

`test_promised_times.py` asserts the delivery time on newly started nodes (K28) and the time to the first commit after a kill or pause of each node (K29),
through the Python client. The outcome depends on the machine's load, so these expected failures may pass, as they did on four cores without other traffic. Partitions and the Java client are not covered.

K31 has no test: 3 billion rows at 400,000 changes a second took 64 cores for the nodes and 12 machines for the clients, which one machine cannot stand in for.
