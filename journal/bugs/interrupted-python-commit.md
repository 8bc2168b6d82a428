# WRONG-32: an interrupted Python commit was summed twice

Independent testing of 0.2.0 found it, in 9 of 3,820 interrupted commits that were repeated as documented. The handler that remembers a published commit did not
cover the release of the writer's lock, the repetition itself, or a conflict.

The handler now encloses all of them, and the writer advances in one idempotent step. An interrupt can still arrive in the caller's frame just after the return, where the writer cannot see it.

| For equal rows and an equal source position after a commit that returned | Result |
|---|---|
| Apply them | Sums a repetition twice |
| Take them for a repetition | Silently drops a second increment that is meant |
| Refuse them under `aggregation`, and apply them under the other rules, which are idempotent | Chosen |

Under `aggregation`, a commit with the position and row count of its predecessor is sent twice, first with the former sequence.

The tests are `test_writer_applies_a_repeated_commit_once`, `test_writer_follows_the_sequence_of_a_conflict` and `test_refuses_to_sum_the_rows_and_position_of_a_commit_that_has_returned`.
