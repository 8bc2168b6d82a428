# The refill of a disk stalled while another node was down; K3, K19

## Symptom

An independent test emptied one of three storage nodes with 150,000 objects while a second was down. The refill stopped at about 50,000.

## Cause

Names that waited for the dead replica filled the pending set. The rest was offered only in full passes, up to 10 minutes apart, of which
the receiver queues 32,768 names.

## Fix

While a peer is down and live replicas lack names of the backlog, each pass is a full one.

## Alternatives and cost

Dropping the waiting names from the pending set would let a node confirm a generation whose replicas lack them.

K3, a slow refill under load, had [another cause](slow-repair.md). K19, a drain that stood still once, did not recur:
under 12 writers, 24 lookup threads and 4 scans, with a peer paused for 8 s, one of four `768m` nodes drained within 54 s.

## Test

`RepairTest.offersItsBacklogAgainWhileAnotherReplicaIsDown`.
