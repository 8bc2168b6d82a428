# An interrupted Python commit was published later

An independent test of the clients pressed Ctrl-C during a large commit, in a process that lived on. The rows were published seconds later, over a
commit that had been acknowledged since. It was a regression of the fix of OTHER-1.

**Cause.** An attempt runs on a thread of its own, so that a call to an isolated gateway can be abandoned, and nothing stopped that thread.

**Fix.** Once its call has ended, an attempt sends no further batch and no commit marker. Actions are one message, which is sent at once. No cost.

**Test:** `test_publishes_no_interrupted_commit`.
