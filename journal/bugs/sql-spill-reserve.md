# OTHER-8: SQL spill files took the disk reserve

An independent stress test filled a disk to 12 MiB above its reserve and sorted in four queries. They took 45 MiB of the reserve, and commits got `BACKPRESSURE`.

## Cause

The quota was fixed when the SQL process started, from free space that included the reserve.

## Fix

Each query gets its quota when it starts, from the space above the reserve. Other writes can still fill the disk, so the node checks every 100 ms and fails a query that has spill files
below the reserve. DuckDB's locked configuration now allows this one setting to change; the statement guard refuses every `SET` of a client but the time zone.

## Test

`SqlEngineTest.keepsSpillFilesOutOfTheDiskReserve`.
