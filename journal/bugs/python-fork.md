# LOSS-8: forked Python processes lost commits or hung

## How it showed

An independent test of recovery added 1 to a sum in a parent and four forked children, and got 2. With open connections, the children hung.

## Cause

A child inherited the pooled writer's id and sequence, so its commit was a duplicate of its sibling's. It also inherited gRPC's state and
sockets without gRPC's threads.

## Fix

A writer records its process id. In another process a pooled writer takes a new id, and a named one refuses.

Before a fork, `connections.py` closes the idle connections and waits until gRPC's threads have ended. Both processes then connect again.
If a call, a stream or another gRPC client keeps gRPC running, every call in the child raises an error that names `spawn`.

Closing alone was the first guess. In a probe, all 18 of gRPC's threads were still running when `close` returned, and gone 50 ms later.
gRPC has no call that waits for this, so the client reads the thread names in `/proc`.

The cost is that wait and a reconnection for each fork, or 5 s once if another library keeps gRPC running.

## Test

`python/tests/test_processes.py`.
