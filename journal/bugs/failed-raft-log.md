# LOSS-5, STOP-5: a failed Raft log went on as if healthy

## Symptom

An independent test of storage failed one follower's syncs for 1 s. The follower stayed ready and acknowledged entries that were in none of
its files, so a pin was lost with one further disk. After three full disks, or one such follower and a restart of the leader, the cluster
stayed down until all nodes were restarted.

## Cause

After an I/O error, Ratis's log worker fails every later task, but the entry stays in the log's cache. The leader's repetition finds it
there and succeeds. Our restart needed 30 consecutive failed requests, and each repetition reset that count. Ratis's source shows two more
cases: a term whose write failed stays in memory, and the earlier entries of a failed batch never complete, which would hold the request
lock for good.

## Fix

`LogHealth` records the first failure of a run: `notifyLogFailed`, a failed system call in a request, or a term that differs from the stored
one. From then on the member sends and answers nothing. Once a probe write succeeds, it rewrites the open segment, because the page cache
can hold data that a failed sync dropped, and rejoins through the recovery rule. The leader reports a member that has accepted nothing for 3
s as `coordinator_inactive`.

## Alternatives and cost

Exiting the process would also stop the node's other roles, and needs a supervisor. The cost is that of the recovery rule: with 3 members,
the member rejoins only while both others run.

## Test

`FailedLogTest.followerWritesWhatItAcknowledgesAfterAFailedSync` and `resumesAfterTheLogsOfAllMembersHaveFailed`.
