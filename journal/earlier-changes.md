# Changes before 0.1.0

Each change and its cost, by commit. [upgrades.md](../docs/operating/upgrades.md#from-builds-before-010) has the steps that still hold.

## e05c82b1 (0.1.0)

Changes since commit d310476. Data that it stored opens unchanged, but it cannot read what this release writes.
The known issues list what is not fixed. The `host` benchmark shows no cost in speed.

### Upgrade steps

1. **Stop all nodes**, replace the program, and start them: see Upgrades. The node protocol and the coordinator's formats have version 4, manifests version 3, and data files version 2. Let commits and restores in flight end first: the repetition of one that deletes rows can otherwise get `SEQUENCE_REUSED`.
2. Upgrade the clients and the Flink connector, and take new backups.
3. If you have run `cluster recover`, delete every copy of the coordinator directories from before it, and empty the directories of storage nodes that missed it. Only recoveries by this release make those harmless.
4. Follow each **Upgrade** note below that applies to you. The entries also name the data that d310476 can have stored wrongly, and what to do about it.

### Recovery

- Coordinators from old copies no longer lose commits, tables or pins, also after the cluster has grown, and storage nodes that later contradict them stop the cluster. A pin costs a put.
- After a start from old copies, a node that returned with its current disk could make the next restart undo all writes since. Now the cluster stops or keeps the served history, except as K2 says. A consumer's `version` can have 16 digits.
- `cluster recover` ends the former cluster for good, also one that still runs on S3. There, each snapshot costs one more listing.
- A repeated recovery changes nothing. It could delete a renamed table's files, restore a dropped table, or shift all snapshot times. Times that d310476 shifted stay shifted.
- A recovery notices lost `segments/` directories and reports torn manifests. `--allow-missing-nodes` keeps every readable commit, and gives up nothing for a read that merely failed.
- A table that takes a lost table's name before `cluster recover` refuses positions without a table id. So does the recovered table, if the other had a commit or was renamed.
- Revoked tokens work neither during the catalog check nor before a recovery. While the lost cluster's storage nodes are missing, a new cluster creates no table and admits a root token only to the status and the recovery.
- A restart serves tables without one failure domain, with over 2 MiB of token rights, and with an old copy of a node's first directory.
- A node keeps the segments of a disk that is mounted just after its start, and does not start while it cannot look them up. d310476 deleted them.
- The procedure for a lost majority of coordinators overrides each empty member. Overriding one elected no leader among five.
- A manifest whose copies are all damaged stops only its own table after a restart.
- The upgrade from commit d315750 no longer publishes a commit that it had refused.

### Commits, reads and access

- A time always denotes the same snapshot, so adjacent time windows miss no commit. Windows that ended at the present can have skipped commits before: read them again. A time after the latest snapshot waits for the snapshot in flight, and costs a coordinator write and a catalog copy. **Upgrade:** SQL refuses a time more than 1 s ahead; use `now()`, a null end or the table itself.
- A stream from a time before the creation of a table that replaces another, or was restored from a backup, is `SNAPSHOT_EXPIRED`. **Upgrade:** start such a stream from position 0.
- A consumer or pin belongs to the name of the token that created it, and other tokens need `admin` to change it. **Upgrade:** give each job its own token name, and a replacement token the same one. An existing consumer is unprotected until its next update; an administrator can assign it with `owner` in `set_consumer`.
- An abandoned request of the Java or Python client no longer brings back a deleted consumer, tag or pin. It costs a round trip after a deletion. **Upgrade:** upgrade the clients with the nodes. After a deletion, `expected_version` 0 gets `applied: false`; repeat with the reply's `version`.
- No commit of a stream is published after an earlier one has failed. Before, a duplicate between them let it through, with its source position.
- `resume_writer` also fences `commit` calls without an epoch. **Upgrade:** after a takeover, send `writer_epoch` or `"ordered": true`, as the new Python client does.
- A repetition is no longer a duplicate if it adds a delete of key 0. It is one if its deletes have other columns under `partial_update`, or if the name of one of its columns has been used again.
- No commit to a table's former name is published after a rename. Before, commits sent just after a swap can have gone into the old table. The first commits after a rename get `COMMIT_UNKNOWN`.
- A drop, or a change of a tag, consumer or pin, no longer reaches a table that was just renamed from the requested name. d310476 could acknowledge both a rename and a drop, and delete the table.
- After a restore or retraction, an upsert of any version applies. Keys that an earlier release removed that way still ignore versions up to the least of the column's type at that time; upsert them at a higher one.
- A restore with `base_snapshot_id` no longer deletes a later row of a key that was deleted, while absent, within its range. Check the changelog of such restores under a version column.
- `create_table` refuses the `table_id` of one of the last 100,000 dropped tables, and of a table that awaits `cluster recover`. Before, the new table could stream the dropped one's changes, or delete the unrecovered one's files. **Upgrade:** send a new random id for each table.
- `describe_table` quotes a nested field's name if it has a comma, colon, quote, bracket or outer space, so that `add_column` takes the printed type.
- An unreadable data file, or a large row that finds no memory, fails only the commits that need it and their writers' later ones. A lookup no longer fails for a file whose rows are superseded.
- `import_writers` no longer fences a writer whose first commit is in flight.
- An outage or a stalled disk during a commit no longer shortens the retention of its changes and of the previous snapshot. Cost: a coordinator write when a table stops changing, and one more snapshot can be kept for another retention.
- The retry of a published restore gets the original reply after its snapshots have expired.
- Scans of tagged or followed snapshots, SQL queries and large lookup batches keep their snapshot until they end, also after a gateway's pause. Each can cost a coordinator write. `snapshots()` omits snapshots that expire meanwhile.
- Clients' pins no longer count against the limit for scans and Iceberg loads.
- A gateway without a coordinator ends its open calls after 15 s, not up to 18 s.
- A commit that another table's long round delays gets `BACKPRESSURE` after 5 s.
- A small restore succeeds over large rows. A restore that has delayed a commit for 18 s gets `LIMIT_EXCEEDED`: stop the writers and repeat it.
- Other commits continue beside a large one under every merge rule. Except under last write, its rows are stored twice until the next orphan collection. After alterations have restarted a large commit twice, further ones wait for it.
- A very large row no longer ends its commit group, which could keep a backlog alive under backpressure.

### Coordinators, storage and status

- A node whose S3 endpoint is another server with the same bucket name is refused. d310476 acknowledged commits whose files were on that server.
- `cluster status` reports `table_unreadable` while S3 is down. It reported no problem.
- A coordinator whose log fails a write or sync acknowledges nothing more, shows as `coordinator_inactive`, and rejoins by itself. With 3 members that needs both others. On d310476 such a member can lack entries: the full stop for the upgrade repairs it.
- Full disks during an election or a snapshot no longer make coordinators set their logs aside or forget their members.
- A coordinator leader with a stalled disk is replaced after about 1 s.
- The first coordinator leader of a new cluster catches up if it is replaced before its first entry is replicated.
- An unreadable or read-only coordinator log fails the start, and is no longer set aside as corrupt.
- Coordinators whose directories vanish under running nodes wait, as after a restart, and lose nothing silently.
- A node that returns after an outage no longer makes snapshots and consumers expire early.
- Snapshot times are corrected once most nodes' clocks agree, and after a temporary jump as long as an outage. Times that d310476 shifted stay shifted.
- A removed node leaves the placement map also if fewer failure domains than replicas remain. Before, its copies were never restored.
- `node_drained` appears only after the node has listed its disk as empty.
- The status checks tables for missing files after any storage node starts, stops or finds damage, reports `files_unchecked` until then, and offers no removal meanwhile. That costs one listing of each table for each gateway that is asked.
- `quorum_at_risk` counts the group's working members, and also appears for a group of two.
- A second process with a running node's id is refused. A coordinator that moves to another address replaces its former member; one that moved under d310476 has left a member that nothing shows.
- A starved node, a worker that is cut off from most storage nodes and a leader that is cut off from most data nodes lose their work in 2 to 4 s. Each storage node and worker sends 8 small probes a second.
- When the data nodes split into equal sides that all reach the coordinators, one side continues and the others are suspected. Cost: a put that reaches only two of four or more storage nodes waits up to 5 s for that choice, and dedicated gateways send probes too.
- A large commit whose keys share more than 1,024 bytes no longer takes minutes or is refused.
- A failed storage disk shows as `disk_failed`, and its copies are restored elsewhere after 30 to 40 s. Each disk gets one sync every 10 s.
- The first read of a local object is hedged, which adds one change of threads to it.
- A node keeps at most an eighth of its descriptor limit in open objects, and as many row files.
- A node without a free byte can be drained, rebuild its index, and free the space of a dropped table. It keeps a reserve file of up to 16 MiB.
- Deleted objects, such as a dropped column's files, are erased from the segments and the row files. That writes at most 256 KiB/s on a node.
- An append to a segment no longer writes into a disk block with an acknowledged copy, which a power loss could garble. Each sync takes 2 KiB more on average. Segments have version 2.
- `verify` and `verify_table` read every stored copy of every retained file, the changelog and manifests included. They and the scrubber bypass all caches, so they take longer.
- Lost copies are restored with the priority of commits, which are slower meanwhile. Moves for a join or a drain still yield to commits.
- A read of a local copy goes to another replica if the disk stalls, also if its file is open. A read that misses the page cache costs a change of threads.
- Row files and the S3 cache are bypassed once their disk has stalled for 1 s.
- A dropped table's files are deleted within 5 minutes if an old disk or a removed node returns with them.
- The scrubber covers a node's copies in a day. The refill of a disk continues while another node is down.
- The console shows unknown figures as unknown, clips no run count, and keeps a selection while its text changes or its row moves.

### Memory

- Tables of thousands of buckets no longer stop the compaction, and so the commits, of a small table on their node.
- Null values of a wide struct column no longer exhaust the heap in commits or compaction. A cluster that this had stopped needs no repair.
- `alter_table` gives `LIMIT_EXCEEDED` past 1 MiB of columns and options, or 20 MiB of column changes. A definition that an earlier release took past that opens again, and is stored in definition version 2.
- Large lookups and filtered streams wait for memory instead of ending the node. Large ones run in turn, also across tables.
- Bulk deletes, restores, updates of large rows, concurrent large lists, many versions of one key and keys with a long common prefix no longer exhaust the heap. A changelog buffer that does not compress to 8 MiB is stored plain.
- Stalled streams no longer hang a gateway, and are evicted from 16 KiB of unread output when others are refused.
- A lack of memory is `BACKPRESSURE`, not a corrupt or missing file.
- A `768m` node scans, compacts and verifies rows of any admitted size. A scan of such rows reads fewer buckets at a time.
- A lookup no longer gets `LIMIT_EXCEEDED` for the rows of concurrent lookups.

### Clients, imports and backups

- Python stores each input form exactly, or refuses it with the column's name. d310476 can have stored maps from Polars as `{"key": "value"}`, the index labels of `DataFrame.to_dict()`, truncated times, float16 values and NumPy strings, and can have deleted the characters of a string as keys: write those rows again.
- Python's `delete_rows` and `get_rows` match a pandas `MultiIndex` or NumPy record array by name, and refuse a single NumPy record. d310476 deleted other rows if the names were not in the key's order: write those again.
- Python writes Polars categories inside lists and structs.
- The command line keeps non-ASCII arguments if the locale is not installed. d310476 then selected wrong rows.
- Forked Python processes have their own writer ids and connections. d310476 can have dropped their equal commits as duplicates.
- Python no longer crashes in `close`, hangs at exit after a DuckDB `LIMIT`, fails on a nested UUID or after `writer_retention`, or scans nothing for `buckets` given as an iterator.
- Both clients leave a gateway that the cluster suspects. Python leaves one that is cut off from the coordinators in about 1 s. Cost: a thread for each call, and a second connection with about three health checks a second while a call waits.
- An interrupted Python or Java call, and `restore`, `table alter`, `table rename` and `table drop`, wait for the outcome of a sent request, which could otherwise take effect after later ones. Java then returns or throws with the interrupt status set. A Python writer advances if its interrupted commit was published. `Table.getCachedDescription` returns the description without a request.
- Reads and commits finish on slow links in both clients, and a reader of an idle table survives repeated outages. Cost: a second connection after large transfers, and 10 s instead of about 3 s to replace a single dead connection to a healthy gateway.
- Java: a follower skips no batch after an allocation failure; any failure after a lost reply is `COMMIT_UNKNOWN`; `commitPosition` works after the rename of a key column. In both clients, a read with a filter can cost one more request.
- Imports apply their rules inside lists, structs and maps. d310476 can have split unchanged TOAST lists, and misread nested decimal commas and base64 decimals: import those rows again.
- Iceberg no longer refuses a table for an extreme timestamp in a deleted row.
- In a new table, a code such as `-007` stays a string, as `007` does. d310476 imported it as -7.
- A CSV import no longer takes a data row for the header because a value has the key's name between other separators, such as `sms;email;post`. A file with two possible headers is refused: give the new `--delimiter`.
- A repeated or interrupted Debezium key change no longer loses a TOAST value or copies another row's, and an update no longer erases an array. If d310476 imported from PostgreSQL without `REPLICA IDENTITY FULL`, import a new snapshot of tables with large arrays or changed keys. Cost: a lookup for each update with a null array, and commits of PostgreSQL's events are not pipelined.
- Backups (format 3) have the options of their tag, their added columns and a checksum of `backup.json`. A restore continues after an interruption at any point, and finishes with large rows on small nodes. Take new backups: those of d310476 have the options at the time of the backup, and their restored tables require every column in an upsert.
- `verify` also reads the files of each tag. `table drop` works on a table whose files are lost. `cluster start` keeps its object store. Parquet files with long dictionary-encoded lists, and map keys of over 50,000 characters, can be imported.
- The alerting example stays stopped after one of its columns is replaced or renamed. If that happened under d310476, drop the alerts table.

Now refused, with the upgrade step:

- A snapshot id without its table id that a dropped table of that name, or the original of a restored one, can have issued, in scans, lookups, tags, pins and restores of Python, the command line and Flight: give `TABLE_ID:SNAPSHOT_ID`, or `table_id`.
- Python: a dict, a string or (beside other columns) a set as a column, and booleans mixed with numbers: use lists, such as `to_dict("list")`. A `numpy.longdouble`: convert it to `float`. An Arrow extension type other than UUID and JSON, such as a pandas period or interval: convert it, or give its `storage`. An empty writer id: name the writer. A `Writer` that was opened before a fork: open it in the child. Any call in a process that was forked during a call or stream: use `spawn`. In `add_column`, a field name with an outer space or one of `: , < >`.
- Java: a `String` filter on a binary column: pass a `byte[]`. In `ArrowValues`, a number that the column would round (cast it first), an unpaired surrogate, a collection for a string column, and a number for a binary one.
- Import: a nested or Debezium string such as `"1,250"` for a number: give `--decimal-mark`.
- Debezium import: an infinite date or timestamp: give `--clamp-infinity`. A truncate of a table that had rows before its source was recorded: give `--truncate-unknown-rows`. A null over an array: set `REPLICA IDENTITY FULL`, or give `--null-arrays ignore` or `store`. Repeating events after a restore, if a key change had a TOAST value: give `--reapply-events`. A replay that ends before such a key change: continue with its next event. A key that is reused during a snapshot, if a TOAST value is then unknown, or an input that ends after a row has moved to such a key: take a new snapshot.

### SQL and Iceberg

- Each S3 request checks the table's current name, and a dropped table gets 404 at once. A rename no longer fails a request. Cost: one coordinator read a request.
- A starting gateway answers Iceberg and S3 requests with 503. Before, it reported tables and files as missing for up to a second.
- The SQL guard's cache no longer admits DuckDB's catalog views. Cost: one more parse for each new string literal.
- Unread responses to `HEAD` no longer hold a node's HTTP slots.
- A comparison of `date_trunc` with a constant selects the right rows. d310476 did not for a date column and a part below a day, or where daylight saving time changes: run such reports again. Cost: it skips no files for such a part of a date, or after `SET TimeZone`.
- After `SET TimeZone`, a zoned timestamp parameter keeps its instant. d310476 shifted it by the zone's offset: run such reports again.
- Aggregates and top-N queries with a `BETWEEN` of mixed types or collations, a chained call, or an alias such as `current_date` give the rows of the plain query. d310476 could answer them wrongly. Cost: the owners do less for a `BETWEEN` with computed bounds, and in statements of over 20,000 tokens.
- A compared string also keeps its digits for times of day, subqueries, lists, map keys and unsigned values, as the text of a list, struct or map, and inside an expression.
- An equality keeps the digits of a string column: `code = 2` no longer matches `'1.5'`. Cost: a query with an equality is bound once more, and one with a thousand such equalities can take seconds.
- A query that calls `now()` reads each table at that time, so a job that continues from it misses no commit. Cost: a coordinator write for each table, and `now()` has whole milliseconds.
- After `SET TimeZone`, a zoned timestamp in nanoseconds is compared with dates and local times in that zone. d310476 used UTC: run such reports again.
- JDBC refuses a parameter that can stand for literals with different results, and names the cast. **Upgrade:** write `SELECT due_date - ?::INTEGER` (also for `due_date + ?`, and for `int32_column + ?` outside a comparison), `id // ?::BIGINT` (also through a subquery or alias), and after `SET TimeZone`, `?::TIMESTAMP - INTERVAL 1 DAY`. From 2^53 on, write `?::BIGINT` or `?::DECIMAL(38,0)` for a `HUGEINT` or a sum.
- SQL's `at_snapshot` refuses an id that a dropped table of that name, or the original of a restored backup, can have issued. **Upgrade:** write `at_snapshot('t/TABLE_ID', id)` for such tables.
- Under a version column, merges drop the tombstones of retractions and restores that have no version. Cost: `table compact` rewrites every slice with a tombstone in a bucket that it merges.
- A result can have column names of 32 KiB or more.
- A query with many `LIMIT` or `EXISTS` scans no longer exhausts a node's heap.
- A SQL client that reads nothing for 5 s loses its query, with `TEMPORARILY_REFUSED`, when another has waited 5 s.
- A query that fails for memory that others took is run again, and continues its result if it repeats the rows that it has sent. Long `IN` lists and key lookups of large rows succeed, and spill files stay out of the disk reserve.
- PyIceberg filters widened and added columns correctly. Cost: the first Iceberg load after a widening, or PyIceberg's first after an addition, compacts the table, and gets status 503 after 20 s until that ends. `table compact` also rewrites files from before an addition.
- A column that is named like another's field gets `INVALID_ARGUMENT` from Iceberg and the Parquet export.
- An S3 upload that is not read for 5 s is repeated, and no longer stops its table for 10 minutes.

### Flink connector

- The sink requests before-images by default, so outer, semi, lookup and multi-way joins equal their batch result. Each update is two rows. With d310476, tables written by such joins, `IN`, `EXCEPT`, a Top-N with its rank or an offset, or `not-null-enforcer=DROP` can have missing or stale rows: rebuild them with a new job.
- **Upgrade:** a job whose plan had `DropUpdateBefore`, such as a copy of a table, needs the hint `'sink.before-images' = 'false'` to restore its state. A join of an upsert stream, or its copy into a table with a `NOT NULL` value or another key, is refused without that hint. If the sink refuses the hint, rebuild the table. Compile every compiled plan again.
- The sink refuses each Top-N that Flink computes wrongly, also behind other operators and in compiled plans; docs/using/flink.md has the remedies. A range of ranks with the rank in the key is accepted.
- A partial `INSERT` into a table declared with a computed column writes the named columns. d310476 wrote nulls to later columns instead: restore those, and repeat the statement.
- `CREATE OR REPLACE TABLE` and `REPLACE TABLE` of an existing table are refused, because a failed one dropped it. Run `DROP TABLE` first.
- A batch job reads one snapshot of each table, and `scan.mode=changes` keeps its start across restarts. Both choose it at submission.
- Of two jobs from one savepoint only one commits, at any parallelism. It costs one commit without rows for each checkpoint with rows. Rebuild sums that two such jobs wrote.
- Windows count every row of a commit after an idle timeout. One subtask reads all buckets of such a source. Earlier window results can be too low.
- Changes keep their order behind a union of inputs of different parallelism, such as two statements into one table. Those operators run in one subtask. A key that moves between two statements keeps its row, at the cost of state. Earlier tables can have stale or missing rows. **Upgrade:** if several statements write the same columns of a table and one is updating, each needs the hint `'sink.disjoint-keys' = 'true'` to restore the job's state. If they can share a key, rebuild the table instead. Without the hint, their declarations of the table must share an endpoint.
- Deletes apply after a restore with reordered or edited statements into one table. **Upgrade:** with state that 9376b3e5 wrote, keep the order of statements that have `'sink.before-images' = 'false'`, copy an upsert stream, or compute other values than before.
- `sink.before-images=false` with a version column is refused where Flink would replace the version of a delete; rebuild tables written that way. The checks of upsert streams also apply behind groups, ranks and `ON CONFLICT`: such a job may need `'sink.before-images' = 'true'`.
- Under `partial_update` with a version column, a row returns to the result at any version. It costs an exchange, and state for each key that has left. **Upgrade:** stop such an updating job with a savepoint, and restore it once with `execution.state-recovery.ignore-unclaimed-state=true`; if it has several statements, rebuild its tables instead. If its parallelism exceeds a source's bucket count, first restore it with the earlier connector at a parallelism of at most that count, and stop it again. Also rebuild a table that has a second writer and whose job's versions can fall: d310476 ignored such rows.
- A negative `TIME` fails the job before it is checkpointed. A `SourceFunction` that is declared unbounded needs checkpoints. A lookup join checks `scan.table-id`. **Upgrade:** on a table that replaces another, give that option with every `scan.snapshot-id` and `scan.stop-snapshot-id`.
- A consumer reaches `scan.stop-snapshot-id` only once pending lookups have finished. A job with unaligned checkpoints takes aligned ones to confirm that.
- A restore no longer replays completed rows, or reorders pending rows, of a key-ordered lookup (`table.exec.async-lookup.key-ordered-enabled`) into a Foldlake sink. **Upgrade:** the state of d310476 still has them, so rebuild the tables of such a job.
- Cancelling or rescaling a busy lookup join no longer hangs its task.
- Statements that declare one table with different schemas keep their shared keys, with the same `sink.disjoint-keys` upgrade step. Compiled plans with a finished `VALUES` statement restore.
- A restore fails if a changed plan gives the sink's state to another operator, as after a column is added to the table of a plain copy. Earlier, it lost the checkpoint's uncommitted rows. **Upgrade:** stop such a job with a savepoint before the change, and restore it once with `execution.state-recovery.ignore-unclaimed-state=true`. If its parallelism exceeds a source's bucket count, first restore the earlier plan at a parallelism of at most that count, and stop it again.
- The state of several statements into one table has the same id whether their compiled plan runs from memory or from a file. **Upgrade:** Flink can refuse such state that a commit after d310476 wrote from a plan file; rebuild the table then.
- With several statements into a versioned table, a late row that the table ignored is no longer written after another statement's retraction.
- A struct field name in a type can be in double quotes, and Flink's `ALTER TABLE ADD` keeps any `ROW` field name.

## d310476

Changes since commit d315750. Data that it stored opens unchanged, but it cannot read what this release writes.

### Upgrade steps

1. **Stop all nodes**, replace the program, and start them: see Upgrades. The transport frame and the
   coordinator's messages changed, so old and new nodes cannot run together.
2. Upgrade the clients and the Flink connector after the nodes.
3. Take new backups. Earlier ones still restore, but lack writer sequences, source positions and the versions of deleted keys.
4. Follow each row of these tables that applies to you.

Data that d315750 can have written wrongly:

| If you have | Do |
|---|---|
| A table that an updating Flink query with a filter, `IN`, `HAVING` or a wider key wrote | Rebuild it: rows that left the result stayed in the table |
| Times without a zone, imported from Parquet or Debezium into a column whose zone is not UTC | Import those rows again: they were taken as UTC |
| A Parquet export of a nanosecond timestamp column with a zone | Export it again. A column whose zone is not UTC refuses the old file; one with `tz=UTC` takes it |

Programs that need a change:

| If you | Do |
|---|---|
| Store changelog positions of a table that was created again under a dropped name, or restored from a backup | Store the table id with them: `format_position()` in Python, `table.createPosition(id)` in Java, `table_id` in Flight, `--after TABLE_ID:ID`, `changes('t/TABLE_ID', ...)`, `scan.table-id` in Flink |
| Filter a binary column with text in Python, or a string column with bytes | Pass the column's own type |
| Run a Flink job with a `WATERMARK`, or an updating query into a table with a version column | Its plan changes, so its savepoint may not restore. Start it without state, into an empty table |
| Run an updating Flink query with a non-equi join, or an inner lookup or temporal join | Add the hint `'sink.before-images' = 'true'` |
| Write a Flink Top-N that selects its rank or has an offset | Put the rank in the table's key |
| Write a Flink upsert stream into a table with a version column | Set `sink.before-images`; `'false'` keeps the earlier behaviour |
| Write a Flink upsert stream whose plan has `ChangelogNormalize` | The plan can lose that operator: restore with `execution.state-recovery.ignore-unclaimed-state`, or without state. Where it stays, a job without state needs an empty table, or `'sink.before-images' = 'true'` if the stream has every key |
| Use Flink's `ON CONFLICT` with a version column | Select one row per key with `ROW_NUMBER()` |
| Omit columns in an updating Flink query under `partial_update` | Make the table's value columns nullable |
| Use JDBC | Start the JVM with `-Duser.timezone=UTC`; the driver shifts times in other zones |
| Pass the position of `at_snapshot`, `changes` or `at_time` with `setString` | Use `setLong` or `setTimestamp` |
| Bind a number from 2^53 on, or with more than 15 digits | Where that is refused, write `?::BIGINT`, `?::DECIMAL(38,s)` or `?::DOUBLE` |
| Select infinite dates or timestamps, `24:00:00`, or intervals from 2,562,047 hours on | Cast them to `VARCHAR` |
| Select a column whose name differs from an earlier one only in case | Write `NAME_1` |
| Import text with more digits than a `float` or `double` column keeps | Round the values, or use a wider type. To keep `double` for `%.17g` output, create the table first |
| Import CSV with `'` before `=`, `+`, `-` or `@` | Give `--leading-apostrophe keep`, or `remove` for earlier exports and files that a spreadsheet saved |
| Merge several Debezium source tables | List each with `--source-table` |
| Import Debezium decimals in base64 without a schema | Check the columns' scales, and give `--decimal-mode precise` |
| Have a comma in a `--data-dir` path | Create that directory before the node's first start |
| Use `SELECT *` on SQL's `changes()`, which has a further column | Add `EXCLUDE (_commit_time)` |
| Look for tables without a schema in JDBC or Flight SQL metadata | Use the schema `main` |
| Import Parquet times or UUIDs into a new table, and need strings | Create the table first |
| Parse the text of `cluster status`, which has a `version` column | Use `--format json` |
| Construct `ClusterDescription.Node` or `ClusterDiagnosis` in Java | Pass their new components |

### Writers and readers

- `resume_writer` fences by epoch, also an instance that repeats its position or always has a commit in flight.
- A restarted writer can repeat a commit after `drop_column` or `rename_column`, with the former or the current columns.
- A changelog position without a table id gets `TABLE_NOT_FOUND` if a dropped table of the same name, or the original of a restored
  backup, can have issued it.
- A refused request never takes effect, also after a recovery. A commit, alteration, tag, consumer update or table creation that can
  have taken effect fails with `COMMIT_UNKNOWN`.
- `restore_table` gives exactly the chosen snapshot while writers run, which wait for up to 20 s. If the difference takes more than 9 s
  and the table is being written, the restore is refused.
- A table keeps publishing while its rounds outlast orphan collections, or expiry is requested continuously.
- Commits accept Arrow decimal32, decimal64 and all-null columns of any type. A column of an incompatible type is refused at its first value.
- The new `_op` `R` (retraction) undoes an upsert: it forgets the row's version, and under `partial_update` clears only the commit's columns.
- Java: a changelog reader or scanner does not skip a batch that it failed to decode, as when Arrow memory is exhausted. The next call returns it.
- Python: every call fails over. `pandas.Timestamp` keeps its nanoseconds in lists, dicts and keys. A column that mixes dates, local
  times, times with a zone or numbers is refused.
- Filters that confuse text and bytes are refused; they were compared as Base64. `--filter` keeps commas inside single quotes, and refuses `==` and `<>`.
- New in the protocol: the actions `resume_writer`, `list_writers` and `import_writers`; `writer_epoch` in commits,
  `deleted_keys` in `scan`, `restored` in `create_table`, `expected_snapshot_id` in `drop_table`, and `max_dropped_snapshot_id` in `describe_table`.
- `follow_rows` (Python) and `openFollower` (Java) scan a table and then follow it, with a position after every batch that survives restarts and snapshot expiry.
- Changes start and end at a time, in SQL, the command line and both clients. Streams return `_commit_time` on request. A filter that fixes the key reads only its bucket.
- Python has `pin_snapshot`, `unpin_snapshot`, `scan_rows(buckets=...)` and query parameters. A commit no longer fails while another thread imports pandas.
- `table rename` needs `admin` on both names. Users of the former name get `TABLE_NOT_FOUND`.
- Columns can be a time of day, UUID, list, struct or map.
- `totals` returns no row for a bucket without matching rows.

### Flink

- A sink table equals the batch result of its query: a row that leaves the result leaves the table. Plans whose changelog cannot give that are refused.
- Under `partial_update`, a delete clears only the job's columns. With a version column, an updating query can lower a version and
  insert a deleted key again. An upsert stream's key-only deletes reach rows that the job did not write.
- The source emits no watermark during its scan or inside a snapshot.
- A restore of the source fails if the table was dropped and created again, or a column that the job reads was replaced.

### SQL and JDBC

- A parameter acts like the same literal: timestamps were off by a factor of 1,000, and numbers were wrapped or truncated. Number
  parameters take every numeric setter, also in table functions and arithmetic. sql.md lists the digits that the driver drops.
- A compared string is not rounded to the column's type, such as `'1.5'` for an integer or a time of day for a date.
- Results are exact or refused. Unsigned integers are widened, so `UBIGINT` is `DECIMAL(20,0)`, and a string in `--format json`. `UHUGEINT`, `BIGNUM`,
  `BIT`, `TIMETZ`, `ENUM`, `GEOMETRY`, `UNION` and nested `INTERVAL` are text, and `VARIANT` is JSON. JDBC metadata has the precision and scale of decimals.
- A prepared statement whose columns change during its execution gets `SCHEMA_CHANGED`. `SHOW ALL TABLES` lists the tables.
- `foldlake sql` skips nested comments, prints `TIME_NS` and array elements properly, and does not rename a column for another's suffix.
- Each query has its own memory budget, spills within a quota, and fails alone. SQL runs at the priority of scans.
- The owners filter, aggregate and take first rows. `sql_input_rows` counts the rows that they send, and `owner_scan_rows` those that they match.
- `main.t`, `information_schema`, `GetXdbcTypeInfo`, `EXPLAIN` after a comment, and a leading `SET TimeZone` work.

### Import and export

- Every value arrives exactly or is refused. A failed or interrupted import drops the empty table that it created, but never another writer's commit.
- A time without a zone is in the column's zone in every format.
- A text column is inferred as `double` only if every value prints unchanged, and otherwise as `decimal128(38, s)` or `string`.
- Parquet: decimals above 38 digits and INT96 nanoseconds are exact. `BYTE_STREAM_SPLIT` decimals and unsigned, null-typed, time and interval
  columns are read, and an unnamed pandas index is skipped. A created table keeps the file's timestamp unit. An export keeps the zone of nanosecond timestamps and the limits of every unit.
- CSV: empty or blank string keys and outer spaces survive export and import. `1.234` among decimal commas asks for `--decimal-mark`. Nested JSON keeps its numbers as spelled.
- Debezium: source tables are told apart by server, database, schema and table (`--source-table east.dbo.crates`). A name that matches two tables
  stops the import, and so does a truncate if this import, or an earlier one of this release, wrote rows of another source table.
- Debezium: the `isostring` and `structured` modes, `ZonedTimestamp` with 7 digits and infinite timestamps are read. Decimals, dates and times in
  arrays become strings. Without a schema, a timestamp after 9999 is refused.

### Recovery and backups

- Nothing expires faster than real time passes when wall clocks jump, and `at_time` and `committed_at` stay right. Time in which no node runs does not count towards retention.
- Coordinators that all start from old copies of their directories first restore what they lack from the object store.
  After most coordinators restart, the cluster therefore waits for all storage nodes but one: at most 30 s, unless the state is known to be old.
- That check also refuses requests, naming the table and the manifest, while a manifest that can follow a head has no intact copy.
  `cluster recover --allow-missing-nodes` accepts the loss.
- Created and dropped tables, tags, consumer positions and revocations of root tokens are stored in the object store before they are acknowledged, so
  `cluster recover` loses none. They get `COMMIT_UNKNOWN` while the store takes no writes.
- `cluster recover` refuses when two storage nodes came back empty, keeps root tokens revoked, does not move consumers, and does not wait forever for a damaged file.
- `cluster recover` fails with `COMMIT_UNKNOWN` if its report was lost with a reply. Before, it could report no table and exit with 0.
- A Raft snapshot deletes the temporary files of failed ones.
- A coordinator syncs its Raft directories, votes and installed snapshots before it answers.
- Backups hold writer sequences, source positions and the versions of deleted keys.

### Operations and tools

- `cluster status`, the console and the metrics have the new problems `files_missing`, `catalog_unconfirmed` and
  `cluster_unrecovered`. `under_replicated` stays until the nodes have counted after a restart or a new placement.
- The console updates in place, so a selection freezes no panel. It marks its figures as old after 5 s without an answer, and without a quorum shows a node as up only if the gateway has reached it.
- `node --data-dir` takes several directories, one per disk, separated by commas.
- `describe_node`, the console and the metrics (`foldlake_class_*`, `foldlake_method_*`) count CPU time, traffic and disk writes by class of work. The console's CPU figures include the SQL process.
- A table's rounds are timed by stage (`foldlake_round_stage_seconds_total`, `foldlake_slow_rounds_total`). The committer logs each round of over 1 s with its slowest owner and stage.
- `foldlake bench` reports each target of its profile as met or missed, and no false changelog difference after a timeout. `--compare` uses Fluss 1.0.0.
- The alerting example refuses a target with foreign rows, and a source column that was replaced.
- An idle table has no committer, thread or timer. Its snapshots can expire up to an eighth of their retention late, and its orphans are collected at
  intervals of up to a day. The metadata of all tables shares a tenth of the heap.
- Storage nodes pack objects of up to 512 KiB into segments, existing ones in the background. Listing takes linear time.
- `cluster status` shows what holds the disks, when they will be full, and each node's version. `disk_low` ignores blocks that a file system withholds.
- Spill files have a quota, so many large commits at once do not stop others. `run_maintenance compact` returns while writers continue, and a merge can write over 2^31 rows.
- An unreadable file or a slow gateway takes no buckets from healthy owners. A starved coordinator leader gives up its term.
- Repair starts with the objects that have the fewest copies, and a slow disk does not stop a drain. Retries and hedges share one budget.
- A node refuses to join nodes that it cannot run with. `cluster start` skips removed nodes and prints the console's address.
- The command line has `--format csv` and `import --bucket-count`. The archive includes the Flink jar, the Python package and the examples.
- The console names the bucket with the most runs, reports an unknown table, and shows the next step on an empty cluster.
- `bench --profile dunmore` runs its scan as SQL, and counts the SQL process's CPU time.

### Speed

- Scans, merges and repair run between a node's prepares.
- The Java and Python clients read the changes of a busy table from the nodes that write it, in the same order as before, or from one gateway if they cannot reach those.
  The Java client also sends lookups of single keys to their owners, and decodes changelog batches in parallel.
- A gateway fetches only the changelog columns and buckets that a stream sends. Owners preload their buckets.
- The Java and Python clients receive a large commit's changelog as stored. Between machines, several Java readers of a node take about a third fewer bytes.
- The read-ahead of change streams counts against the changelog cache, so many lagging streams do not cause `BACKPRESSURE`.
- A gateway keeps its session through the slow rounds of a bulk load, and the Java client keeps its connection to a gateway that pauses.
- The committer of 32 or more owners can give its own buckets to them.
- Each class of work has its own CPU priority. The clients of a slow owner move to faster nodes, and the Java client waits longer for a node that is only busy.
- A change takes about 7% less CPU time, and less again with string and composite keys.

### Formats

Version 2 is new for manifests, checkpoints, index pages and writer segments, the
coordinator's log and snapshot, catalog copies,
backups, the Flink enumerator's state, and the
identity of a node with several directories. Version 1 of each is still read.
Version 3 follows for the coordinator's log and snapshot and for catalog copies. Segments, nested values and follower positions are new, in version 1.
The transport frame has only version 2.
