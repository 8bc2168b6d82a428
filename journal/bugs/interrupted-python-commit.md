# An interrupted Python commit was published later

An independent test of the clients pressed Ctrl-C during a large commit, in a process that lived on. The rows were published seconds later, over a
commit that had been acknowledged since. It was a regression of the fix of OTHER-1.

**Cause.** An attempt runs on a thread of its own, so that a call to an isolated gateway can be abandoned, and nothing stopped that thread.

**Fix.** After an interrupt, an attempt sends no further batch and no commit marker. A second test interrupted it after the marker, with the same result as
before. So a request with an effect now raises the interrupt only once its attempt has ended, as the blocking call of d310476 did. A second Ctrl-C ends that wait.

That test also found that the failed attempt's frames kept gRPC running, so a forked child was unusable. They are now cleared.

**Tests:** `test_publishes_no_interrupted_commit`, `test_raises_an_interrupt_only_after_a_sent_request_has_ended`.

A third test paused the gateway, so the attempt was abandoned without an outcome. An interrupted commit whose marker was sent is now repeated with its sequence
before the interrupt is raised (`test_settles_an_interrupted_commit_whose_reply_is_lost`). [Other requests](interrupted-python-restore.md) now follow the same rule.
