# OTHER-1: Python stayed on a gateway that was cut off

## How it showed

An independent check of client histories saw delivery and commits stop for 5 to 10 s, against about 1 s in Java.

## Cause

The client relied on gRPC pings, which an isolated gateway answers.

## Fix

`watchdog.py` calls `check_health` while a call waits, and moves the calls once another gateway is known to be healthy.
pyarrow can cancel only a stream's reader, so every other call runs on a thread of its own and is abandoned. The protocol already makes
abandoned attempts harmless.

An independent test of this fix found that a commit from a `__del__` at exit failed, since no thread can start then. Such a call now runs without the watchdog.

The cost is a thread start for each call, and about three health checks a second for each gateway that a call waits for.

## Test

`test_leaves_a_gateway_that_cannot_reach_the_coordinator`.
