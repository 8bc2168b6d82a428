# STOP-1: an oversized definition ended every node at every start

**Found by** an independent stress test. One alteration renamed a struct column of 250 fields 10,000 times.

**Cause.** Only a table's creation checked the size of its definition. Each revision stores its column's type twice, which gave a manifest of hundreds of megabytes.
A start copied it twice and decoded every type separately.

**Fix.** An alteration is refused with `LIMIT_EXCEEDED` if the columns and options pass 1 MiB, or the revisions 20 MiB. One limit of 1 MiB for both was rejected,
since 10,000 changes of an `int32` column already exceed it. A stored oversized definition is decoded in place, with equal types shared, and its read waits for heap.
Its next checkpoint stores each type once (definition version 2), since encoding it as before would exhaust the heap again.

A data directory that the former release had left in this state started at `2g`, served both tables, took 140 commits to the altered one, restarted and dropped it.

**Cost.** A very large nested column allows fewer changes: about 500 renames of a struct of 250 fields.

**Test.** `DefinitionSizeTest`.
