# Dropping a table freed nothing on a disk without a free byte

## Symptom

An independent test of the operator's tools filled three disks and dropped a large table, whose segments also held six rows of another.

## Cause

A segment with a live record is freed by copying that record, which needs space.

## Fix

A node keeps a reserve file of up to one segment, and deletes it when the disk is full and more than its size can be reclaimed.

## Alternatives and cost

Another process that keeps writing can take that space first. Punching holes needs no space, but not every file system can do it.

## Test

`FailedDiskTest.reclaimsASharedSegmentOnADiskWithoutAFreeByte`.
