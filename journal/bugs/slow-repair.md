# K3: repair under load was slow

## Symptom

The [black-box test](../black-box-test.md) lost 109 objects when two disks were damaged before an emptied one was refilled.

It repeated on three node processes that shared three cores with 24 writers of 5,000-row commits to 12 tables. One node restarted without its
20,000 objects. Each build ran once.

| | Copies restored a second | Refill | Commits a second before | Meanwhile |
|---|---|---|---|---|
| Before the fix | About 100 | A third after 70 s | 133 | 137 |
| After it | About 480 | Complete after 44 s | 143 | 100 |

## Cause

Fetches were elastic work. Both ends ran at `nice` 17, and waited for a gap between prepares for each object, however small.

## Fix

Restoring a lost copy has the class `COMMIT`, with the same bounds of 16 objects and 64 MiB/s. A fetch stays elastic, and goes last in the
queue, if its group comes from replicas that all still work.

## Alternatives and cost

Raising every fetch would slow commits during joins and drains, which risk no data. Offers stay elastic, since they look up every object.

Commits are slower during a refill. A copy that a spare passes on counts as lost too, because the replicas do not know of the spare's. A large disk
still takes its size at 64 MiB/s.

## Test

`SlowNodeScenarioTest.restoresLostCopiesDuringPreparesAndMovesOthersBetweenThem`.
