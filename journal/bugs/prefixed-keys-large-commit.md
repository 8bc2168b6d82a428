# A large commit of keys with a long common prefix took minutes

## Symptom

An independent test of commits (W26) sent rows of 6 MB whose keys shared 1,100 bytes. 600 MB had no reply in 90 s, and 1.8 GB was refused.

## Cause

The index of a spill file keeps 1,024 bytes of a key. A block with a longer last key counted as reaching the end of its bucket, and a longer
first key was found by decoding the block. Each chunk so decoded a block of every spill file.

## Fix and cost

The file stores a block's long first and last keys beside its rows. A search reads only these, and decodes no block outside the range.
600 MB take 10 s. For rows that are mostly key, a spill file can have twice the bytes that `SpillQuota` reserved, which the quota sees as less free space.
Whole keys in the index would need up to 128 KiB of heap for each block.

## Test

`SpillFileTest.findsOnlyTheBlocksOfARangeOfKeysWithALongPrefix`.
