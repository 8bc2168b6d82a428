# K22: a live reader fell far behind while commits were normal

**Found by** earlier benchmarks: once by 42 s in a long run on many machines, and by 20 s in a client that was busy with lookups.

**Not reached.** The causes are unknown, and no reproduction was tried: the first needs that cluster, and neither has a known trigger.
Reading `ChangeSource`, `StreamPump` and `ChangelogCache` showed no lost wake-up. Without a trigger, no deterministic test can show it on one machine.
