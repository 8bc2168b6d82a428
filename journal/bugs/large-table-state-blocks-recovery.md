# A table state above 2 MiB could not be restored

An independent test of the operator's tools gave a table 900 columns, and 1,000 consumers and tags with long names. The catalog check never ended, as in STOP-16.

**Cause.** One log entry holds a table's whole state, and Ratis limited an entry to 2 MiB.

**Fix.** The limit is 5 MiB, above the largest state that the documented limits allow. Dividing the state among entries would let a crash leave half a table.
**Cost.** 3 MiB more of write buffer on a coordinator.

**Test:** `RatisGroupTest.importsTheLargestTableState`.
