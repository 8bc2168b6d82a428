# K14: Debezium's infinities became finite dates

## How it showed

The docs stated it, against their promise that every value arrives exactly or is refused.

## Cause

Arrow has no infinite date or timestamp, so the import stored a distant one.

## Fix

The import stops at such a value and names `--clamp-infinity`, which stores the same distant values. Null was not chosen: it would make both infinities equal.

## Test

`ImportValuesTest`, in all five time precision modes.
