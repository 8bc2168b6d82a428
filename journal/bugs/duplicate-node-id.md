# STOP-9: a second process with a node's id stopped most tables

## Symptom

An independent test of recovery ran such a process for 5 s. Most tables refused commits until the real node was restarted.

## Cause

A registration replaced the node's address, and the real node's heartbeats, which carried only the id, kept the dead address alive.

## Fix

The leader refuses a new address for an id whose node sends a heartbeat meanwhile, and waits until it suspects one that does not. Heartbeats
count only from the registered address. A node whose id was taken during a pause registers again once the other process is suspected.

## Alternatives and cost

A node that moves to another address starts 0.6 s later.

## Test

`CoordinatorServiceTest.refusesASecondProcessWithTheIdOfARunningNode` and `silentNodeRegainsItsIdAfterTheSecondProcessEnds`.
