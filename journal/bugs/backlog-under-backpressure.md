# A backlog never ended while compaction limited the rate of groups

**Found by** the simulation's goodput check. After a recovery, five one-row commits a second each took 3 to 5 s for over 20 s, with
`max_sorted_runs=4`.

**Cause.** Each group had to wait for a compaction, about 0.4 s, and it closed as soon as the rows of any key filled a chunk. That run's chunks were
as small as a row, so a group had about two commits. That equalled the offered load, and the backlog from the recovery stayed.

**Fix.** A group closes at a commit that has more rows of such a key, or after one whose key samples can be incomplete. Any change alters a seed's
history, so the rule was first enabled only after the recovery, and the same history passed.

Two guesses were wrong: a stuck committer, and the size limit of a group, whose doubling did not help.

An independent test then ended a node with 16 commits of one large row among small ones. A spilled block was sampled at its first key, so the
group did not see the shared key. Closing the group after every spilled large row brought the backlog back. Each such row is now sampled at its own key.

**Cost.** Groups with very large rows can be larger, up to the size limit. It was not measured on processes.

**Test.** `SimulationTest` and `SpillFileTest`. No scenario of its own fixes these settings.
