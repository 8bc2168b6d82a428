# Resumable bootstraps, and renames

## A scan that survives its snapshot's expiry

The documented bootstrap was `set_consumer` at N, scan N, read after N. A consumer kept only the changelog, so a job that
restarted after `snapshot_retention` could not finish its scan.

| Option | Why not |
|---|---|
| Continue at a later snapshot | Finished buckets could catch up through the changelog, but rows of a bucket are in file order, so nothing says which keys of the current one were delivered |
| A pin | It ends one hour after the job stops renewing it, and it keeps every later snapshot too |
| A tag | It needs the `write` right to create and `admin` to delete, and an abandoned job leaks it forever |
| A consumer that also keeps its snapshot (chosen) | It needs only `read`, keeps one snapshot, and ends with `consumer_max_lag` |

The position counts rows within a bucket or a snapshot, whose order is the same on every gateway. A restart reads again at
most one bucket. The position also holds the scanned snapshot for good, as the snapshot whose column names the request uses.
Naming columns as at the current position would break an unchanged job after a column's rename, and would silently bind it
to a new column after a drop and an add of the same name.

A call without a position never resumes from the consumer. A job that has lost its state would otherwise skip the scan.

## Commit times

`_commit_time` is a column on request. In the end-of-snapshot metadata it would reach a Java reader only after the rows, and
every stream would pay for it. The gateway appends one compressed constant column to the stored buffers, and decodes nothing.

## Renames

Clients could follow a rename, since they hold the table id. But the usual purpose is a swap: the writers of `orders` would
then continue silently in `orders_old`, with rights that were checked for another name. So the former name fails, as after a
drop, and gateways end the open calls.

Open calls can publish a few more snapshots under the former name, so the head at the rename is no bound for the bare
positions that were issued under it. Fencing them exactly would add a check to every commit round. The former name gets the
unknown bound instead, as a restored table does.

A catalog copy of one table replaces the table of its name. After a rename whose whole copy failed, the copy of a new table
with the former name would have dropped the renamed one in a recovery. Such a table is therefore first stored in a whole copy.

## The history of one key in SQL

Reading only the key's bucket first made the query slower: 1,338 to 1,750 ms for 1,000 snapshots, against 1,026 to 1,195 ms with a
filter on another column. Each snapshot was one round trip, in which the storage node decoded and compressed the bucket's rows.
Eight snapshots of read-ahead gave 539 to 663 ms, against 647 to 786 ms in the same, quieter run.
