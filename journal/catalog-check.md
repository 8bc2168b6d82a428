# Coordinators that come back old, and changes that a recovery lost

## The problem

With old copies of all three `coordinator/` directories, snapshots 2 and 3 vanished and their ids were issued again. The recovery
rule compares members with each other, so it cannot see a state on which they all agree. `cluster recover` lost what the periodic
catalog copy lacked: up to 1 s of created and dropped tables, and 10 s of tags and consumers. It also took two empty disks for
complete ones. Ten scenarios reproduced these, and all failed.

## Detecting an old state

| Option | Cost | Outcome |
|---|---|---|
| Store the head in the object store with each commit | A third round of puts per commit | Not built |
| Compare with the periodic catalog copy only | None | Misses the last 10 s, which is the reported case |
| A marker object per committer term | A put per takeover | Misses a copy that was taken from a running cluster |
| Each new committer lists its table | A listing of up to hundreds of thousands of names inside the 2 s of a takeover | Not built. It also leaves reads stale, and knows nothing of tables that are missing |
| The leader serves nothing until a node has listed the tables, but only after most members have restarted | One listing per table after a full restart. An ordinary leader change waits for one heartbeat | Chosen |

"The leader has restarted" is too weak a trigger: a member that lagged and kept running can lead two old copies. An entry is on a
majority, so the trigger is that no majority has run since a leader last served tables.

One manifest above the head is ambiguous: acknowledged and lost, or written and never published. Storage cannot tell which, and
refusing to start would turn every power loss under load into an operator's task. So it is published, and the committer no longer
refuses a commit once it has begun a manifest with it. That also removed the exception in guarantee 1.

A restore is many log entries, because one holds at most 2 MB. Only the last raises the catalog's version, so an interrupted restore
is found again. State versions and terms then skip ahead, past anything that a running node or a returning disk can hold.

## Storing changes before the reply

A whole copy for each `set_consumer` would cost up to 32 MiB and a listing of every node. A copy of the one table costs a read and a
put. Drops and token changes are rare and write the whole catalog. Two cases needed more than a put after the update:

- A gateway can fail between the update and the put, and another client can then write to the table. The first committer stores the table too.
- A retried drop takes `TABLE_NOT_FOUND` for success, so that error is also given only after a copy.

A recovery used to move a consumer up to the floor, which skipped changes if the consumer had just expired. It now leaves consumers alone.

## Empty disks

Disk ids in the catalog copy would not cover copies of the earlier format, and a creation time would depend on clocks. A directory that
starts empty instead records each cluster that it serves. The mark outlives the repair that refills the disk with old files.

## What the simulation found

A tenth of the seeds now lose all coordinators, and a tenth restart them from a state of a random earlier time, with no check relaxed.
Seeds 17 and 370 showed that one damaged leftover, deleted everywhere else, made `cluster recover` wait forever for repair to end. The wait
existed because a listing can miss a moving object. Two listings cannot both miss it, so the command now waits only after a failed read.

Two ownership scenarios failed merely because the added messages changed the random table id, and with it the committer. Scenarios now fix
the id at its former value.
