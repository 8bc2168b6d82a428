# Short runs of the `host` profile

`bin/foldlake bench --profile host --duration 55 --memory 12g`: 100 million rows, 4 nodes, 3 replicas and 200,000 changes a second, which
every run reached. Commits 2881117 (three runs) and c979491 (two runs) alternated on a machine of their own. `baseline` ran earlier, for 60 s.

| Figure | `baseline` | c979491 | Foldlake | Target | Met |
|---|---|---|---|---|---|
| Changes per CPU-second, analysts' CPU included | 15,056; 14,546; 14,685 | 23,251; 22,947 | 33,282; 37,070; 33,829 | | |
| The same without analysts | 78,582; 45,631; 47,608 | 77,346; 86,337 | 77,423; 82,222; 77,087 | 100,000 | No |
| Cores for the analysts | 9.7; 9.5; 8.8 | 4.7; 5.0 | 3.9; 3.1; 2.7 | | |
| Delivery p99, ms | 11,796; 5,571; 9,175 | 12,452; 5,145 | 469; 377; 406 | 500 | Yes |
| Lookup p50, ms | 3.6; 3.3; 4.0 | 5.9; 5.4 | 5.7; 5.3; 5.3 | | |
| Lookup p99, ms | 104; 86; 130 | 93; 111 | 24; 19; 22 | 10 | No |
| Bytes written a change | | 2,069; 2,294 | 1,007; 1,042; 1,315 | | |
| Most sorted runs in a bucket | 22; 21; 21 | 21; 22 | 21; 20; 24 | 32 | Yes |

- Foldlake spreads the merges that the preload leaves over a longer time
  than c979491, so part of its gain in CPU and bytes is work that falls after these 55 s.
- Without analysts there is no gain over c979491.
- The hypervisor withheld 96 and 256 s of CPU from the runs of c979491, and 174, 12 and 13 s from Foldlake's. The benchmark's own process
  uses ZGC, where that of the older commits uses G1.

The [run of 5 minutes](earlier-performance.md#with-replicas-and-40-readers) is less efficient than these. It includes that work, and shared its machine; the two causes are not separated.
