# A test waited for a commit whose outcome was unknown

CI found it: `test_accepts_only_a_repetition_after_a_second_interrupt` timed out in one run.

**Cause.** It waited until a resumed gateway had published an abandoned commit, which `COMMIT_UNKNOWN` does not promise. In 2 of 8 trials that commit
was not published after 4 s; its repetition then applied exactly once.

**Fix.** After 10 s, the test publishes the same sequence and rows through a second writer object. A review rejected doing so at once, which could overtake the abandoned attempt.
Its assertions are unchanged, and so is the product.
