# One budget for retries and hedges

## Problem

Puts, reads and coordinator requests each repeated on their own terms, and nothing bounded the sum. In the simulation, with every link delayed equally:

| Case | Necessary | Before | After |
|---|---|---|---|
| 200 puts; remote uploads | 457 | 464 at a round trip of 300 ms | 457 at 600 ms |
| 200 reads at a round trip of 300 ms; requests | 200 | 400 | Under 220 |

The doubling of puts had already been removed by the adaptive delay of [scheduler.md](scheduler.md#hedged-puts), except for the first puts after a change: the
fast local copy made both remote ones late. Reads had a fixed delay.

## Design

`RetryBudget` is a token bucket on the node's `Scheduler`, with Finagle's shape: a share of the first attempts, plus a floor in time. `Backoff` has
the deadline and the random delays of one operation. The three callers keep their own choice of the next target, which is all that differs.

| Question | Answer | Rejected |
|---|---|---|
| A late third copy without budget | Wait for it or for budget | Return with two copies: overload would then lower durability, and add repair |
| The attempt after a dead node or a former leader | Free | Charged: a crash would delay every request in flight, when nothing is overloaded |
| A holder that fails every put | Avoided like a slow one, once half the budget is gone | Retry each time: with four nodes that is a quarter of the uploads, so puts would run at the floor's rate |
| The extra upload to a known slow replica | Only from the upper half of the budget | Charged like a hedge: it would starve the needed ones |
| Heartbeats | Exempt | Charged: a burst of hedges would get the node suspected |

The rejected answers were not built. The floor of ten a second lets a quiet node hedge everything, so the budget alone does not stop hedging under
uniform slowness. Reads therefore got the adaptive delay too.

## Repair

| Finding | Change | Result in `SlowNodeScenarioTest` |
|---|---|---|
| Replicas fetched in the order of names | Holders send the copy count after all replicas have answered, and the fewest go first | Two of seven nodes lost. When the last single copy was doubled, 18 objects with two copies were left of about 357 before; now over half are |
| Names that follow each other have the same holders, and offers went to one replica at a time | Fetches are mixed by hash; eight offers at once | Not measured alone |
| An offer of up to 4,096 names had 5 s. On a slow disk it timed out, and was repeated whole, for ever | A replica answers what it has checked in 2 s | A drain that did not end in 150 s now does |

A drain on real processes had once stood still for over 150 s, without a log of the cause. The offer's timeout gives that symptom, but is not proven to be that cause.
A replica below its reserve also stops a drain, by design.

## A starved leader

A coordinator leader with a load average of 32 kept its term for 45 s and answered no heartbeat. With its processor 2,000 times slower, the simulated cluster had no goodput.

| Option | Assessment |
|---|---|
| Followers depose it | Ratis's pre-vote protects a leader whose appends arrive |
| The leader times its own ticks | Misses a starved I/O thread |
| It counts the silent nodes | Also true when most workers have really failed |
| It counts arriving heartbeats | Their repetitions arrive whether or not it answers |
| Heartbeats say whether the previous one was answered, and only other members count | Chosen |

The leader steps down without naming a successor, since a transfer would bypass the recovery gate. It can therefore win again, and steps down again 3 s later.
The simulation never elects it again at once. If all members are starved, the term changes every 3 s.
