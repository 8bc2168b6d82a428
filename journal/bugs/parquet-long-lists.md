# OTHER-11: a Parquet file with long lists was refused

## How it showed

An independent test of files imported 16,384 lists of 8,640 dictionary-encoded numbers, and the reader exceeded its memory limit.

## Cause

The batch size came from the encoded bytes of a row group.

## Fix

Each value of a column chunk counts at least 8 bytes.

## Test

`test_bounds_the_commits_of_dictionary_encoded_lists`.
