# OTHER-3: a dropped column's values stayed in the segments

## Symptom

An independent test of tables followed the documented erasure, and found the values on disk 150 s later.

## Cause

A segment with under an eighth of dead bytes was never copied, and one with more only after up to 3.5 hours.

## Fix

Every segment that has held a deleted object for a minute is copied, the earliest first, within a budget of 256 KiB/s.

## Alternatives and cost

The budget costs a node at most 22 GB of writes a day. Overwriting dead records in place would rewrite disk blocks that live records share,
and a rebuilt index would take them for damaged copies.

## Test

`ReclaimPolicyTest`.
