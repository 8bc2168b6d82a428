# Runs of `dunmore` with overlapping rounds

## Question

`rehearsal` has its rows in memory, no TLS, no stragglers and whole-table readers. Only separate machines can hold 3 billion rows, so only they can answer:
what are the delivery latency and the CPU cost of `dunmore` with 16 subtasks a reader, and which stage and which code dominate them?

The cluster is the one that the targets name: 60 two-core servers and 12 four-core drivers. A smaller one would change the number of owners that a round waits for.
