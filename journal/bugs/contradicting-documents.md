# The documents contradicted each other (K33)

A review of the promises found 13 places.

| Subject | Settled as |
|---|---|
| Delivery within 2 s | The promise stays. Its misses are the known issues K28 and K31 |
| Tokens after `cluster recover` | Issued tokens are lost, and revocations of root tokens are kept |
| `--coordinator-override` | The catalog check restores what it loses |
| A consumer's expiry | After the largest of `consumer_max_lag` and both retentions |
| An upsert of an identical row | It emits an update |
| The limit of a lookup's result | For each 8,192 keys, and less on a small heap |
| One full disk of three | `BACKPRESSURE`, since no spare exists |
| Importing a file again | The message differs for a table with a sum (K15) |
| Protocol versions | Several exist, and no two releases run together |
| The exit status for an incompatible version | 2 |
| A future time | `SNAPSHOT_NOT_FOUND` beyond 1 s, now also in SQL (WRONG-1) |
| `--memory` | The promise stays. Passing it is the known issue K16 |
| Name lengths, `_op`, a stalled stream's memory | Each page refers to the protocol's value |
