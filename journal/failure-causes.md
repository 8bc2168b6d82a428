# Charging a failed prepare to its cause

## Problem

Every error of a prepare excluded its owner for 10 s. `FailureCauseScenarioTest` reproduces three cases in which the owner was healthy.

| Case | Before |
|---|---|
| No node can read one file | Each attempt excluded up to four workers, until the committer owned every bucket |
| A gateway's disk is slow | Two fetches that timed out excluded the owner, although the gateway answered its pings |
| A gateway pauses for 900 ms | Its large commit was discarded at the suspicion, by the owners and by the committer |

The first test passed at first: with every worker excluded, the buckets went to the committer, which had been the only owner. It needs two owners.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| Never exclude an owner that answers | One that is cut off from the holders would stop its buckets for good |
| Decide by the error code | A missing file and an unreachable one give the same code, and a failed put another |
| Exclude it, and undo that if its successor fails too | The buckets would move back and forth at every attempt |
| Ask one other worker, without changing the assignment, and charge the owner only if that succeeds | Chosen. It needs no timer, and the commit survives when the owner was the cause |

An owner reports a gateway as unreachable only if that is not suspected and did not answer its last ping. It is charged only if at most half of the owners report that, or it alone.

The early rounds of a large commit hold back no ordinary commit, so they wait 5 s for a suspected gateway. The price is that a gateway that loses power holds back the next large commit that long.

## Still open

- Each attempt that needs an [unreadable file](bugs/unreadable-file-fails-group.md) costs two prepares.
- A worker that still has the file in its cache succeeds, so the owner is excluded although the file is the cause.
