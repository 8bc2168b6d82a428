# A quota for spill files

## Problem

45 writers of 153 MB commits on nodes with 1.5 GiB disks took the goodput from 262 to 3 MB/s, and another table's one-row commit was refused. A spill
needed only a sixteenth of the disk to be free, while commits stop at an eighth. So spill files took the reserve, no commit could be published, and
none released its files. All 45 also arrived at once, so each had a part on disk when the space ended, and none was complete.

`OverloadScenarioTest.keepsGoodputWhileLargeCommitsExceedTheDisks` has that shape at 1/400 of the size. With the old rule it ran into its limit of 20 s.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| Stop at the reserve | The commits' own objects then cross it, and partial commits still fill everything |
| A fixed share of the disk | Too much on a full disk, and it would refuse a 2 GiB commit on a small, empty one |
| Reserve a commit's size at its start | The protocol does not announce it |
| Make every commit wait for space | One that has not spilled waits with its rows in memory, which then blocks small commits |
| Half of the space above the reserve, for all | Row files keep that space at 1 GiB on a large disk, so a 2 GiB commit would never fit |
| A quarter for all, and the rest for the largest arriving commit | Chosen. That commit has the most work to lose. The oldest could be a small one whose client has paused |

A commit that has spilled flushes its rows and waits. One that has not is refused at its first spill, when it has sent at most 32 MiB.

## Result

In the scenario, a large commit is published every 0.29 s from the first to the last, 1.07 times the necessary rows are sent, and all 60 small commits of
the other table are acknowledged in time. Free space stayed above 1.2 MB of 4.2, with a reserve of 0.5. It was not repeated on real processes.

## Space that expiry frees

After other changes, the scenario sent 1.21 times the necessary rows. No commit was published for 3 s: the remaining ones waited only for a signal from
another commit, and did not notice free space. They now also check the disk every 100 ms, which removed that gap and gave 1.17. Most of the rest are repetitions by
the simulated client, whose calls time out after 12 s.

## An owner at its reserve

After a change of timing alone, the scenario sent 1.28 times the necessary rows. An owner had reached its reserve while the committer's node had not. It
refused six staged commits within a few milliseconds, just before expiry freed the space. An early round now waits up to 5 s for space. Repeating the round
in the committer was not built: the other owners would write their files again for each attempt, on disks that are nearly full.

That gave 1.25, since a last round, whose files are already stored, was still refused at the reserve. Without that check, six seeds give 1.00 to 1.11.
