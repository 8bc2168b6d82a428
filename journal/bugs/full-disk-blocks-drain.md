# STOP-17: a node without a free byte could not be drained

## Symptom

An independent test of storage kept a node's disk full and drained it. Every repair pass failed.

## Cause

Each pass under a new generation first stored the placement fence.

## Fix

A node outside the generation raises the fence in memory if the write fails. After a restart it has an old fence, like an old disk, and its
first pass raises it again.

## Alternatives and cost

A reserved file would not help on a copy-on-write file system or a read-only disk.

## Test

`FailedDiskTest.drainsANodeWhoseDiskHasNoFreeByte`.
