# Packing small objects into segments

## Problem

One writer of one-row commits left 66,000 files on each node in 5 minutes, 816 MB for a table of 108 KB. A day of them keeps about 5 million
objects. Each page of a listing read the whole directory: 2.5 s for 200,000 objects, 50 s for a million. The main job stores 30 to 60 objects
of 20 to 400 KB a second on each node, at two syncs each.

## The size limit

A C probe, one thread, 200 puts, on a busy virtual machine with ext4 without a journal. µs of CPU a put, two rounds:

| Size | New file | Recycled file | Append | Append after `fallocate` | Overwrite a segment |
|---|---|---|---|---|---|
| 1 kB | 439, 724 | 345, 275 | 199, 136 | 165, 141 | 137, 122 |
| 20 kB | 478, 741 | 286, 264 | 221, 211 | 186, 191 | 143, 143 |
| 100 kB | 531, 904 | 264, 433 | 151, 286 | 170, 237 | 124, 184 |
| 400 kB | 725, 1,108 | 321, 433 | 457, 339 | 440, 243 | 254, 144 |
| 1 MB | 1,042, 759 | 692, 434 | 810, 620 | 746, 466 | 469, 317 |

An append costs less than a new file at every size, and about as much as a recycled one at 400 kB. The limit is 512 KiB. At 1 kB the device
received 9 times the bytes for an append, 16 for a recycled file and 24 for a new one; other writers disturbed that figure at larger sizes.
Overwriting recycled segments would save another 0.1 to 0.2 ms, or up to 1% of a core. It is not built: stale records would follow each torn tail.

`PackingBenchmark DIRECTORY rounds 240` imitates the main job on one node. The whole process, with only the C1 compiler, three runs side by side:

| Limit | CPU a put, µs | Elapsed, ms | Syncs | Written / put bytes | Files, for 773 MB live |
|---|---|---|---|---|---|
| 0: a file each | 1,226; 1,143; 1,248 | 3.9; 5.2; 3.4 | 2.01 | 1.03 | 773 MB |
| 128 KiB | 1,328; 1,213; 1,289 | 3.5; 4.5; 2.7 | 1.39 | 1.04 | 835 MB |
| 512 KiB | 1,207; 1,120; 1,204 | 3.1; 4.8; 2.7 | 1.00 | 1.05 | 1,019 MB |

I expected the CPU time to halve. It fell by 2 to 4%. In one profile the kernel time of the put threads fell from 830 to 570 µs, and the index and
the maintenance took most of that back under C1. Recycled files had already removed most creations in this pattern, so a node that must create
files should gain more; that was not measured. The written bytes are those charged to the process, without the inode and directory blocks that a
file adds. Syncs are hardly shared here: the first put starts one at once, and sharing needs two more in the same segment meanwhile.
Segments of 4, 16 and 64 MiB did not differ in one run each, with 1,123, 1,100 and 1,120 MB in files.
With three replicas and the JIT compiler warm, `StorageBenchmark` puts 4 KiB for 1.0 to 1.2 ms of CPU in place of 1.6 to 1.7, and 256 KiB for about 3 ms either way.

## The index

| Option | Why not |
|---|---|
| A hash table in memory, 8 bytes an object | 53 MB for 5 million, on a node that idles at 130 of its 150 MB. No sorted listing |
| A sorted footer and a filter for each segment | A lookup probes hundreds of filters, and a listing merges as many footers |
| An embedded key-value store | It would bypass `Disk`, and so the simulation |
| A small log-structured merge tree, with the segments as its log | Chosen. A put needs no second sync, and the index can be rebuilt |

The others were not built. Without a cache of decoded blocks, repair on a slow simulated disk needed 13 s in place of 4 s for the objects with one copy.

## Reclamation

Changelog files have their own segments, since they can outlive the data files of their round by a day. A fixed threshold such as "half dead"
would copy half of every segment of data files, shortly before the rest expires. The rule instead compares the dead bytes, summed over time, with
the cost of the copy. The price is the 250 MB of dead space above.

The first version shortened that time near the reserve, and ran every 10 s. The scenario with disks of 4 MiB then refused large commits for
over 20 s. Dead space is now limited to a quarter of the free space above the reserve, checked every second.

## What else grew with the count

Repair, orphan collection, the deletion of a dropped table and the catalog check each held all names in memory. I found the last only by
restarting a cluster with 2.5 million objects: it did not finish in a node of 1 GiB. The storage node then had 380 MB resident for under 20 MB of live
heap, because the serial collector grows before it collects. With a periodic collection it idles at 123 MB, without TLS, and has up to 411 MB
while it lists or deletes everything. The table, with 2.2 million objects left, was freed 58 s after its drop. A recovery after the loss of all coordinators still holds a table's names.

## Torn or damaged

The first recovery dropped every invalid body in a segment's last batch as torn. With a bit flipped in all three copies of the latest manifest
and the coordinators lost, `cluster recover` then reported the previous snapshot without an error. With a file for each object it had refused,
because a file got its name only after its sync.

| Option | Result |
|---|---|
| Keep every invalid body as damaged | A power loss of all nodes can tear one unacknowledged manifest or catalog copy on two nodes. That cannot be told from a lost acknowledged one, so the restart would need an operator |
| A marker after each sync | Exact only with a second sync. Without one, the same power loss drops the marker |
| Decide by the content | Chosen. An append that is cut off leaves a short file or zeroed sectors. A block with a wrong checksum and no such zeros was written, and is damaged |

The first two were not built. A last byte of zero is not enough to call a body torn: one checksum in 256 ends that way, on all replicas alike, so the other
bytes of the checksum are compared. Truncation or zeroing of an acknowledged last batch still passes for a torn write, and so does damage in a
block whose content has 512 consecutive zeros. A file system that exposes stale blocks after a power loss errs the other way, towards a damaged copy.

The catalog check had a related, older defect: it ignored every unreadable manifest, so that one table could not block the others, and reverted
coordinators then served the previous snapshot. It now ignores only a manifest that has too few copies to have been acknowledged, or that the head
names. Refusing only the one table would need a new table state in the coordinator, and is not built.

## Crash test

`PackedStoreCrashTest` passed 1,000 seeds. Its 45 default seeds catch six of eight removed safeguards. They miss the removal of the deletion of
`checkpoint.tmp`, and of the directory sync after a segment's deletion; either omission only leads to a rebuild of the index.
