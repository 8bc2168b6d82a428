# STOP-1: null values of a struct column exhausted the heap

**Found by** an independent test of the table engine. After `add_column` of a struct of 60 fields, compaction ended the nodes after every restart.
One commit of 900,000 keys that omitted such a column ended two of three nodes.

**Cause.** A null struct counts 4 bytes in every budget, but the Parquet and Arrow writers decoded a whole file or batch into a tree with 8 bytes for each field of each row.

**Fix.** `NestedColumnWriter` decodes only the rows that have bytes, so its tree is about as large as they are. `NestedEncoder` needs no tree: it measures the
stored bytes and writes Arrow's buffers at their exact size. Arrow's layout needs the slots, so changelog batches and added columns in streams are divided by the number of fields.
Counting the fields in every budget was rejected: files and chunks of such a table would shrink to a few thousand rows.

**Cost.** Measuring a nested column takes a pass over its bytes. Nothing stored has to change, so a cluster that was hit starts again.

**Test.** `test_memory_limits.py::test_stores_null_values_of_a_wide_struct`.
