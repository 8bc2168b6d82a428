# Old coordinators confirmed their catalog without the nodes that joined later (LOSS-1)

Independent tests of operations, storage and client histories found it. With coordinator copies from before the cluster grew, commits and
tables vanished, snapshot ids were issued again, and the status showed nothing.

## Cause

The catalog check took the nodes to ask from the state that it was checking. The catalog copies had moved to the added nodes, so the listing
of the old ones looked complete.

## Fix

Each storage node records the last confirmed placement map (`PlacementHistory`). The check gives the leader the latest recorded map, marks the
state as outdated in the log, and starts again with that map's members. Three things had to follow:

- The planner does not run while the catalog is unconfirmed. An old leader would repeat the version numbers of the lost maps and hide them.
  The wait of 30 s for missing nodes, which the planner provided, moved into the check.
- Listings include the storage nodes outside the map.
- A check that ends after that wait skips 10^9 versions and records the gap. A catalog copy in the gap can only come from a lost history. It
  closes the gate again, in place of being deleted as an old copy.

`cluster recover` had the same mistake: it took the nodes from the newest copy that it could see. It uses the recorded maps too.

| Rejected | Reason |
|---|---|
| The map in each heartbeat | 1,000 nodes would send 20 MB at each leader change, or the leader would need a second exchange |
| A version gap after every check | With one tolerated missing node, an unacknowledged copy on it would later stop a healthy cluster |

Not covered, since at least two storage nodes must be missing as well: a stop within the moment between a new map and its record on the old
nodes, and lost commits that no catalog copy has seen on nodes that return after the 30 s.

## Cost

One synced file on each storage node for each map. A full restart makes two more listings and two calls to each storage node. Format version 4,
and a full stop for the upgrade.

## Tests

`RecoverySequenceScenarioTest`: `revertedCoordinatorsWaitForTheNodesThatJoinedLater`, `returningNodesWithLaterChangesStopTheCluster`, and
`nodesThatReturnToCurrentCoordinatorsStopNothing` against a false alarm.
