# Puts when a replica is slow

A commit waits for its puts, and a paused replica gives no error. The coordinator suspects a paused process after about half a second, and
never suspects a node whose disk alone has stalled. Only the chosen design was built and measured.

| Option | Why not |
|---|---|
| Always return after 2 of 3 | Every acknowledged object would briefly have 2 copies, and a slow node's backlog would be unbounded |
| A fixed timeout from the start of the put | When all disks are slow, or share one device, every put would add a fourth copy to the load |
| Retry a slow node after a quarantine | Each expiry delays another commit |
| Write to four nodes and take three | A third more bytes, always |

Chosen: an upload is late 250 ms after the last finished copy, so slowness is relative. A node that a put left behind is not waited for until
a background probe, which syncs a file, returns within 200 ms.

The first version cleared that mark only by the probe. On reading it again, a machine where every sync takes over 200 ms would mark all
nodes one by one and stay at 2 copies. Now a copy that a put counts clears the mark too.

Separate processes with the real coordinator service, one writer, puts of 256 KiB, load average 13. `SIGSTOP` for 2 s, three times each.

| Case | Median | Slowest put | Puts over 100 ms |
|---|---|---|---|
| 3 nodes, healthy | 6.3 ms | 21 ms | 0 of 194 |
| 3 nodes, one paused | 4.2 to 5.0 ms | 266, 262, 261 ms | 1 of about 135 in each run |
| 4 nodes, one paused | 4.9 to 5.2 ms | 275, 268, 268 ms | 1 of about 130 in each run |
| 4 nodes, one killed | 5.2 ms | 12 ms | 0 of 147 |
| 3 nodes, beside continuous 64 MiB puts | 6.7 ms | 69 ms | 0 of 155 |

A large put has one 1 MiB chunk in flight per holder and is synced every 16 MiB, which bounds what a small put waits behind. The window of
one costs a round trip per MiB, and has not been measured between machines.
