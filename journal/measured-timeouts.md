# Timeouts that follow the network

## Problem

At a round trip of 400 ms the coordinators kept no leader: the election timeout was 300 to 450 ms, a quorum check 400 ms, leader discovery 500 ms and
suspicion 600 ms. A node at 120 ms stayed suspected for good after 5 s at 350 ms, because probes reported above 300 ms and cleared only below 100 ms.
A leader whose syncs took under 1 s kept its role, and delayed every commit.

## The election timeout

Ratis 3.3.0 fixes it when a server starts.

| Option | Result |
|---|---|
| Longer constants | Not built. They move the limit, and delay every failover |
| Restart Ratis with other timeouts | Not built. A close takes a second, and all members would restart when a machine is already starved |
| Ask for the real votes during the pre-vote, and answer Ratis from a cache | Not built. A member that lost its disk could vote twice in a term that no reporter has reached |
| Set the two fields of `DivisionPropertiesImpl`, which Ratis reads at each use | Chosen. It needs reflection, and the tests at 600 ms fail if an upgrade breaks it |

The timeout is three round trips to a majority, between 300 ms and 2 s, so nothing changes below 100 ms. It falls by a tenth every 100 ms.

| Estimate of the round trip | Result |
|---|---|
| The median of three pings | After a jump to 600 ms the leader fell before the second answer, and a write missed its 5 s |
| Also the age of the one ping in flight | That passed. After a partition healed, the lost ping kept the timeout at 3 s, and a second fault stopped reads for over 5 s |
| A ping every 100 ms, and the age of the latest one that was answered | That passed, but a leader whose followers were stopped stayed for seconds |
| The same, and a refused ping or 1 s of silence excludes the member | Chosen |

A leader that is cut off without a refusal now keeps its term for up to about 3 s longer. The others do not wait for it. The pings' idle CPU was not measured.

## Heartbeats and requests

A node takes the median duration of its last three heartbeats. Four times the excess over 250 ms is added to each attempt's timeout, and the leader
adds it to that node's suspicion timeout. A probe for the leader is repeated after 500 ms as before, but its answer counts for 2 s.

Any two thresholds for reporting and clearing a peer leave a band in which a report lasts for good. The hysteresis is now in time: answers
within 300 ms clear a report after 10 s, and prompt ones after 1.5 s as before.

## A slow disk

Ratis commits only what the leader has synced. A leader that lacks, in 10 of 30 samples, what a majority had 100 ms earlier
[transfers](planned-stop.md) its role. The rule and the transfer have separate tests; no real slow disk was tried.

## Tests and limits

`RatisGroupTest` commits through a jump to 600 ms, and elects a leader at 600 ms. `DistantNodeScenarioTest` suspects no simulated node at 600 ms, and commits there through each gateway.
An earlier version passed at 600 ms only when a retry chose the committer's own gateway: opening a session had a constant 500 ms. That timeout, those of submissions
and polls, and the probes between committers, owners and gateways now get the same addition as a request to the leader. The delay is that between a node and the leader,
so a slow link between two other nodes is not measured.
