# WRONG-17: the alerting job continued after a column was replaced

## How it showed

An independent test of the clients dropped and added `status` under the running job. After a restart it kept alerts for delivered shipments.

## Cause

The job named its columns as at its position, and had committed the alteration as that position before its stream failed.

## Fix

The position also stores the scanned snapshot, whose columns the job follows. A renamed column gives `SCHEMA_CHANGED` too, since the query names it.

## Test

`test_refuses_a_column_that_was_replaced_while_it_ran`.
