# Two threads wrote the term file at once

**Symptom.** Seen once, during a first election on a healthy disk: `NoSuchFileException: raft-meta.tmp -> raft-meta` failed a member's log. Its restart is a
recovery, which with three members waits for both others.

**Cause.** As in [the earlier bug](candidate-restarts-during-term-write.md), a Ratis 3.3.0 candidate stores its term without the server's monitor. A vote request can
store its own meanwhile. Both use one temporary file, so the second rename fails. By the source, the earlier value can also be written last.

| Option | Result |
|---|---|
| Ignore that exception | Not built. Two writers of one file can also garble it |
| Hold the candidate's monitor during a request | Not built. The request waits for the candidate's thread to end, so they would deadlock |
| Wrap the log's storage, by reflection | Chosen. Writes take turns, and none lowers the term or replaces a vote of the same term |

`SerialTermStorageTest` races two writers on Ratis's real file. The race in an election was not reproduced.
