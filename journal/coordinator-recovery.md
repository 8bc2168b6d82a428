# Coordinator recovery: old and empty disks

## Problem

A probe before the project began showed plain Ratis losing 10 of 20 acknowledged entries: the entries were on A and B, A
was down, and B came back with an old disk and voted for C. The planned rule was: after every start, wait for reports
from a majority of the other members; adopt their highest term and cast no vote in it; support only logs as recent as
every report; and give an empty directory a new peer id through a membership change. It had not been modelled.

## The model

`RecoveryModel` is a seeded model of Raft with the rule, 120 steps a run. Each seed weighs the kinds of step differently.
Requests and replies are atomic; a count that the leader or candidate keeps stands for a delayed reply. It does not model
membership changes, snapshots, formation or the override. The whole rule passes 5,000,000 seeds each with 3, 4 and 5
members. First violating seed with one clause left out, of 2,000,000:

| Clause left out | 3 members | 5 members |
|---|---|---|
| No vote before reports | 28 | 60 |
| No candidacy before reports | 938 | 4,085 |
| No acknowledgement before reports | 200 | 10,917 |
| Reports from a majority of the others | 16 | 8 |
| Discount incomplete reports (new) | 28 | 376 |
| Refuse leaders of earlier terms | 588 | 734 |
| Abstain in the reported term | 105 | 49 |
| Log floor for votes | 9 | 4 |
| Log floor for own candidacy | 859 | 5,895 |
| Fence silent members (new) | none | 1,970 |
| Inherit fences (new) | none | 996,284 |

The last row warns that a seeded search can miss a rare defect: this one needs a million seeds.

## The planned rule is wrong for five members

B acknowledges entry e to leader A and loses its disk. C, D and E report, and none has e. C then acknowledges e, so A
commits it with A, C and B's forgotten acknowledgement. B, D and E elect a leader without e. A forgotten vote gives two
leaders in the same way. With three members every other member reports, so the case cannot arise. Options, judged by
reasoning; only the last was built:

| Option | Why not |
|---|---|
| Wait for all other members | Five members would be no more available than three |
| Wait for a report from the current leader, as Viewstamped Replication does | A whole-cluster restart with one member lost never elects one, and forgotten votes remain |
| Reporters move to the next term | A candidate can hold the vote for a term that no reporter knows |
| Confirm each quorum in a second round | Doubles the commit latency, and Ratis has applied the entry by then |
| Wait until the silent member must have stepped down | Depends on clocks |
| **Reporters fence the silent member until its current term has ended** | Costs an election only if the silent member is the leader |

A second gap: "my directory is empty" counted as a report, so two empty members vouched for each other. A member now
stores that it is incomplete, and does not count such reports.

## No new peer id for an empty directory

An empty disk is the oldest possible disk, and the model shows the same rule to cover it. A new peer id would need the
same two other members for its membership change, and adds the case of a restored disk that carries a retired id. So the
peer id is the address. Membership changes are used only for new addresses and removals.

Ratis needed two adjustments. Its leader never resends below a follower's match index, so the RPC layer resets that when
a follower turns out to have less. Its candidate discards votes from empty logs, which would block an override, so the
RPC layer removes that field from the reply.

## Other decisions

- **Torn writes.** Ratis refuses a log whose last entry is partial. Setting that aside as corrupt would let one power
  loss empty every member. A bad entry with a zeroed sector near the end is dropped, with a warning and a copy.
  Ratis's own `WARN_AND_RETURN` policy was not used: it drops everything after any corruption. The torn write in the test
  is constructed; no real power loss has been tried.
- **A leader's corrupt snapshot** would be sent to every empty member. The leader verifies it whenever a member asks for
  a report, and rewrites it from memory.
- **Formation** needs a new directory at every address. A majority would let two emptied members replace a live cluster.
- **A group of one cannot grow**: it elects itself without sending a message, so the gate could not stop an old copy.

The tests with Ratis fail when the wait for reports, the log floor or the fence is disabled (5 of 5 cases tried).

## Failures found later

- A newly added member was elected before any client knew its address, and clients found no leader. Followers now return
  the member list.
- The first restart of a self-closed Ratis server began while the old one still held its lock.
