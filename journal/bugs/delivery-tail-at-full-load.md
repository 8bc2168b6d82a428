# OTHER-16: the full load misses the delivery time of 2 s

**State:** OPEN. No fix has been attempted. It has no test, since it is a speed target that needs 60 machines.

**Found by** the `dunmore` runs (K57), and measured by independent testing of 0.2.0. [Where the time goes](../time-breakdown.md) has the numbers.

**Symptom.** From the send to the last subtask, over 2 s passed for 40% of the commits of the first 30 s, for 20% in the 65 s around a lost machine, and for 0.8% without a fault. The longest took 7.2 s. The run's rows were verified.

**Cause.** Each snapshot waits for its slowest owner: a cold one at the start, and otherwise mostly one whose host has taken its CPU. Only the oldest round is hedged, after 250 to 750 ms,
and no hedge won in 2,246 rounds. A reader's stream is not hedged, so one silent link stops a job for 1.1 s.

**Fix left to try.** Hedge the predictable owners earlier and in every open round: in 60% of rounds the last owner was one of the three most frequent of the 25 rounds before.
Give a node buckets only after a preload and a trial hedge. Send rows to their owners before the group closes. Hedge a silent stream.
