# K23: metadata over its budget makes commits slow

**Found by** the measurements in [idle-tables.md](idle-tables.md): with 40 tables of 4,096 buckets and 40 writers at `2g`, a commit took up to 39 s.

**Cause.** Each commit decodes its table's evicted head again, up to 80,000 runs, and such rounds run in turn.

**Not reached.** A fix needs heads that load by bucket. The run was not repeated. It has no test: the effect is CPU and collection time over minutes of load,
which the simulation does not model and which no quick, deterministic test can assert.
