# Versions of the node protocol

The docs described a rolling upgrade and also required one build on all nodes. A node with another frame version closed the
connection, so a starting node logged only that it was waiting for the coordinators. Any added field failed decoding.

## Decision

Adjacent protocol versions run together; docs/formats/transport.md has the rules. There are two checks:

- A starting node asks the coordinators for the live nodes' versions and exits if one is incompatible. It does so before it opens the Raft log or the object
  store, so that the operator can still go back.
- A receiver refuses each request of an incompatible version. This costs one comparison of a byte that the frame already had. It covers what the
  first check cannot see: simultaneous starts, a new leader that has not received every heartbeat, and a node that returns from a long partition.

## Options not taken

None was measured.

- **The version in the stored registration.** It changes the Raft format, and after a full stop the stored versions describe processes that no longer
  exist, so they would refuse an upgrade that skips a release. Heartbeats describe only what runs.
- **A comparison with the leader alone.** It admits versions 2 and 4 under a leader of version 3.
- **A typed error from the transport.** The first draft answered INVALID_ARGUMENT. A healthy gateway could have passed that to a client as a
  permanent error, although another replica can serve the call. A failure without a code counts as an unreachable node.
- **A cluster-wide feature level,** raised once all nodes are upgraded. It lets a release use a new message at once, and not one release later, but needs
  a coordinator command and a branch at each use. Nothing needs it yet.

## Limits

Only one release has this scheme, so the process test runs one build under three version numbers. The recorded messages check names and types, not meanings.

## Removed nodes

A node registers at each start, so `cluster start` undid `cluster remove`. A flag in `cluster.json` would miss a removal through `--endpoint` or a client, and the
coordinators cannot be asked while they are stopped. Each node therefore keeps a marker file for a member that leaves its view. A node that an operator
starts by hand still joins again, which deletes the markers.
