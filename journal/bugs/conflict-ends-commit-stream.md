# WRONG-39: an unconditional commit got another's `CONFLICT`, and its stream ended

**Found by** independent testing of 0.2.0. A stock Flight client sent over 64 commits on a `commit_stream`, of which an early one conflicted.
The stream ended with that conflict in place of the reply to sequence 65.

**Cause.** `CommitReceiver.awaitFreeSlot` waited for the oldest commit by taking its result, which threw the conflict into the handling of the next message.

**Fix.** It waits for the completion only. `sendReplies` is the one place that reads an outcome. There is no cost.

**Test:** `test_conflict_does_not_end_a_stream_with_more_commits_in_flight_than_the_gateway_admits`.
