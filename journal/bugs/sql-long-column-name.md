# A result column name of 32 KiB gave a retried internal error

Found by an independent test of SQL: `SELECT length('...')` with 33,000 characters and no alias gave `TEMPORARILY_REFUSED` with a `BufferUnderflowException`.

**Cause.** DuckDB names a column after its expression, and Arrow's importer of the C data interface reads at most 32,767 bytes of a name.

**Fix.** `SchemaImporter` copies longer names itself, also those of struct fields, and restores them after the import. The query returns its result.

**Cost.** One more pass over the names of a result.

**Test.** `LongColumnNameTest`.
