# Several data directories

## Problem

A machine with disks of 24 and 8 GiB could use only one for objects. Row files could go to the other through a link, but the split was fixed.

## Options

| Option | Why not |
|---|---|
| A storage node for each disk | Members have equal weights, so the small disk fills first. An owner would no longer read all its buckets locally |
| A disk chosen by the hash of the name | Adding a disk moves files, and a full disk refuses its share of the puts |
| An index of paths in memory | It takes heap for every object, and can disagree with the directories. A `stat` for each root is cheap beside a put's two syncs, and open files are cached |
| One `Disk` over several roots, which asks each in turn | Chosen. With one directory the root is used unwrapped, so that path has the same system calls |

None of the others was built, and the cost of a put with two real disks was not measured. Under concurrent puts both roots have unsynced
entries, so a put can wait for two directory syncs in turn.

## Space

Comparing summed free space with summed reserves is wrong: with 0 of 24 GiB and 3.5 of 8 GiB free, it stops commits although 2.5 GiB are
usable. It would also keep the row files' limit of 5 GiB below the 8 GiB that two large disks reserve. Each volume therefore has its own thresholds.

A new file goes to the volume with the most free space in units of its reserve, so an object fits there if it fits anywhere, and all volumes
reach the reserve and the floor together. The most free bytes would leave the small disk unused until the large one is two thirds full.

With file systems of 900 and 300 MiB, starting from a directory of d315750, 1.4 million rows left 533 and 178 MiB free: 59% of each.
Commits continued with the second at 0 bytes, row files were deleted from both when both were short, and the table verified.

## Renames

A repair or a repeated put can rename a file to a name that another root holds. Copying it into that root would keep the rename atomic,
but could never repair a copy on a full disk. The rename instead syncs the new entry and then deletes the old one. That needs a lock, or
two renames delete each other's file, and a counter of such moves, or a listing can miss the name and break the fence's rule.

## Lost directories

An empty directory is repaired like an empty disk. A shorter list is refused, since it is more often a mistake than a lost disk.

The first design kept `clusters/` in every root and reported the intersection. The simulation failed with it: directories that were first
used after the coordinators' loss made their nodes count as empty, and the recovery refused. `roots/` now tells added from emptied.
