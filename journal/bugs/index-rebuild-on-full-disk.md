# A node with a damaged index could not start on a full disk

## Symptom

An independent test flipped a bit in the index of 40,000 objects on a full disk. The rebuild failed, and after a restart the node exited.

## Cause

A rebuild wrote a run for every 16,384 names before it deleted the old runs, and a failed write was fatal.

## Fix

It deletes the old runs first, and keeps the index in memory if the write still fails.

## Alternatives and cost

Until there is space, the index takes heap in proportion to the objects.

## Test

`PackedObjectsTest.rebuildsALargeIndexOnADiskThatRefusesWrites`.
