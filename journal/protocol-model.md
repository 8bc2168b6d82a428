# A model of overlapping rounds before their code

## Problem

The design of the new commit path had rules that came from reasoning alone: shared puts, overlapping rounds, pushed publication, hedged prepares,
batched head updates and unflushed changelog files. The simulation can test a rule only once it is built.

## Options

| Option | Result |
|---|---|
| Extend the earlier randomized model, 500 seeds of 300 steps on a whole table | Not built. Its prepare is one atomic step, and the new races are inside that step. The longest counterexample below has 14 specific steps |
| One exhaustive model of everything | Not built. `rounds` alone has 215,358 states, and the others would multiply them |
| Nine exhaustive models of one mechanism each | **Chosen.** About 259,000 states in all. It cannot find a fault that needs two models |

Python was fast enough, and its tuples make the models shorter than Java records would. `rounds` with all its guard removals takes about 17 s of one
core, and each other model about a second. The rules of the earlier model on shared files and checkpoint chains were not carried over.

## Rules that the design lacked

No stated rule was wrong. These were added while the models were written, and the search confirms that each is needed: it finds a
violation without it. With all of them it finds none.

| Model | Rule | Without it |
|---|---|---|
| `rounds` | The base of N+1 is checked only once a result for N is chosen, and a choice is never replaced | A key has two live rows |
| `rounds` | A bucket version differs between workers | A standby's result passes for the owner's |
| `rounds` | A result names its attempt | After a failure, snapshot id and base version both repeat, so a stale result passes the base check |
| `rounds` | A discarded round leaves the writers' history, and a conflict waits for publication as a duplicate does | A lost commit is acknowledged, or a free sequence refused |
| `rounds` | A lookup compares versions, not snapshot ids | It answers from a discarded result |
| `hedging` | A rejected file's uncovered buckets are prepared again | **Deadlock.** A standby wins one bucket, the owner's file is rejected whole, and nobody works on its other bucket |
| `hedging` | Every bucket of a file has the chosen base | Rows are marked in a rejected file |
| `orphans` | A head update carries the lowest epoch of all added objects | Files that were prepared before the floor rose are deleted |
| `recovery` | A successor writes no manifest early, also in a shared put; a round with a manifest is never refused; recovery checks the objects | The recovered head is incomplete, or has a refused commit |
| `publication` | A node reads the head after a silence, and ignores old pushes | No gap reveals the loss of the last push, so a stream stays behind |
| `batched_put` | A repeated put checks every object and syncs even if all exist; a segment that fills during a put is synced | A published object is not durable |
| `compaction` | A flush takes only its inputs' rows from the memtable | It publishes rows of a round in flight |
| `head_batches` | Conditions see the earlier updates of their batch; a repetition is recognized by its manifest, before the floor check; a fenced update is unknown | A snapshot id repeats, or a published commit is refused |
