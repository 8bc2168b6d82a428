# STOP-12: 1,024 file descriptors were not enough for plain use

## Symptom

An independent test of storage made about 1,000 commits and read their changelog under that limit. The cluster took no further commit.

## Cause

The cache of open object files alone kept 1,024 descriptors.

## Fix

It keeps at most an eighth of the process's limit. The coordinator's log, which the shortage had failed for good, now [reopens by
itself](failed-raft-log.md).

## Test

`FailedDiskTest.readsMoreObjectsThanTheProcessHasDescriptors`.
