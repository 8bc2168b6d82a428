# Naming the node that commits wait for

**Problem.** With one node stopped in bursts, the console named no node or a healthy one, and said "Healthy" at a commit p99 of 2.9 s. Only rounds over 1 s
named a node, and always the last owner. The collector also discarded the counts of a node that missed a sample, which is the node with the slow commits.

| Option | Assessment |
|---|---|
| Pass the slowest node up through each stage's reply | Exact for each round, but it changes every message of the commit path, and a paused caller still blames its callee. Not built |
| Each node's pauses only | Misses slow disks and networks, and blames nodes that no commit needed. Not built |
| Pauses and slow calls as intervals, combined by the collector | Chosen. It needs one hook in the transport. `CommitStage` maps method names to stages, so a renamed method must be changed there |

The first design counted a slow replica only while a majority was slow. That guess was wrong: a put waits for its third copy until the upload is late.
A slow upload now also counts while a committer waits for the uploading owner.

## Measurement

Ten single-role processes on three cores, three writers of 500-row commits, one reader. One node was stopped for 0.3, 0.5, 0.8, 0.4, 1.3 and 0.6 s. One run each.

| Stopped | Client's slowest commit | Reported; no other node was listed | Problem |
|---|---|---|---|
| None | 0.20 s | Nothing | None |
| Owner | 0.65 s | `prepare` 1.70 s | `commits_delayed` |
| Storage replica | 0.55 s | `store` 1.45 s | `commits_delayed` |
| Gateway | 1.34 s | `receive` 4.12 s | `slow_commits` |
| Committer | 0.57 s | `sequence` 4.12 s, `prepare` 1.71 s | `commits_delayed` |
| Coordinator leader | 0.80 s | `head_update` 0.29 s | None |
| Gateway, once for 3 s | 1.42 s | `receive` 3.02 s, `fetch` 2.01 s | `slow_commits` |

The committer had lost its role after the first bursts, so its total was too high. Pauses now count only up to 2.5 s after a sample that showed the role.
The leader presumably lost its role too; elections are not attributed.

Two estimates err towards a warning: a gateway's pause counts whole although clients fail over, and the p99 of commits and of deliveries are added although one pause can be in both.
