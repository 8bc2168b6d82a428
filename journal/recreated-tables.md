# Positions of a dropped table

## Problem

A reader resumed after snapshot 1 of a table that had been dropped and created again, and got the new table's changes from snapshot 2
without an error. `table_id` in the request prevented that only for a process that kept running: a restarted job opens the table by name,
and both clients then sent the new table's id with the old position.

## Options

| Option | Outcome |
|---|---|
| Require `table_id` with every position | Not chosen. It breaks every stock client, also on names that were never dropped |
| Start the new table's snapshot ids after the old one's | Not chosen. Snapshot 0 is the empty table in the manifests, both clients and the Iceberg export, and ids are dense from there |
| Let a handle accept the numbers that it has returned | Wrong. A job asks for the head before it reads, and the head can equal its stored position |
| Refuse a number up to the dropped table's head, unless the table id comes with it | Chosen |

The coordinator keeps the highest head for each dropped name, since it alone knows the head at the drop. Position 0 is the empty state of
every table and is always accepted. The map is bounded; an evicted entry becomes the bound of all names, which can only refuse more.

In Python a snapshot id is an `int` subclass with the table id, so programs that pass on what a table returned work unchanged, and only a
number that went through storage is checked. A Java `long` cannot do that, so Java has `ChangelogPosition`.

Scans and lookups at a snapshot id are not checked. They name no earlier state that the reply must continue.

A drop that is covered by a coordinator snapshot of format version 1 left no record, so its positions are still accepted.
