# WRONG-22: an empty writer id, and buckets as an iterator

## How it showed

Independent tests found that `open_writer("", 1)` summed a replay twice, and that `scan_rows(buckets=generator)` returned no rows.

## Cause

An empty id counted as none, which means a random one. The range check consumed the iterator.

## Fix

`open_writer` refuses an empty or missing id. `selection.py` copies the columns, filters and buckets of every read once, so a later change
of the caller's list no longer changes a scan either. Filter values are checked against the schema that the read names, not the handle's.

## Test

`test_refuses_a_writer_without_an_id`, `test_reads_the_selection_that_it_was_given` and `test_refuses_text_for_a_binary_column_that_the_handle_does_not_know`.
