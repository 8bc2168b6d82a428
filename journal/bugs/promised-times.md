# The promised times and the brief's load are missed (K28, K29, K31)

The project's own runs on separate machines showed these; docs/guarantees.md and docs/scale.md have the figures.

A search for stalls from a timeout, a lock or a wrong choice of node found none. Three nodes shared three cores with a Python writer and reader for each
gateway. Each node was killed, paused and cut off twice, also as leader and committer at once:

| Fault | Longest gap of a writer | Latest delivery |
|---|---|---|
| Kill | 0.88 s | 0.71 s |
| Pause | 2.2 s | 1.18 s |
| Partition | 2.2 s | 1.54 s |

What remains is the time of a cold successor's first round on saturated machines, which needs work on speed.

`test_promised_times.py` asserts the delivery time on newly started nodes (K28) and the time to the first commit after a kill or pause of each node (K29),
through the Python client. The outcome depends on the machine's load, so these expected failures may pass, as they did on four cores without other traffic. Partitions and the Java client are not covered.

K31 has no test: 3 billion rows at 400,000 changes a second took 64 cores for the nodes and 12 machines for the clients, which one machine cannot stand in for.
