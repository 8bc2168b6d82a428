# K23: a consumer shows its stop snapshot while a row waits in a lookup

## Symptom

The manual of 0.2.0 recorded it: the stopped job's table lacked the row, if the lookup also read an unbounded source without a stop.

## Cause

Such an operator might always have pending rows, so it [reported none](flink-field-names-widening-and-stop.md).

## Fix

The plan is refused if the stopping source has a consumer. Without one, nothing shows the stop.

Waiting only for the rows that were pending at the stop's barrier was not built. A row can leave one asynchronous operator after that barrier and enter the next, so it needs one aligned round for each operator.

## Cost

Such a job must give every source of the lookup a stop, or look up before its sources meet.

## Test

`FlinkPlanCheckTest.refusesStopThatLookupOfEndlessSourceCannotConfirm`.
