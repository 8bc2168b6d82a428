# K6: an append shares a disk block with synced records

## Symptom

It is reasoned in the segment format, and was not seen on a real disk. A test that garbles every block of an append damages the acknowledged
record before it.

## Cause

A batch starts where the previous one ends.

## Fix

**Open.** None was built.

## Alternatives and cost

Padding each batch to 4 KiB would remove it, and the scanner already skips bytes that are no header. But the padding would count as dead
bytes, which reclamation and erasure would copy again and again, and the rules for torn records look at the end of the file. Those changes
did not fit into the time that was left.

## Test

`PackedObjectsTest.keepsSyncedRecordsIfAPowerLossGarblesTheBlocksOfALaterAppend` is expected to fail.
