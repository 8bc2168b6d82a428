# A repeated backup restore overwrote a table in use

An independent test of the operator's tools restored a backup, used the table for longer than `writer_retention`, and ran the restore again. It reverted
an update, brought a deleted row back and added sums twice. Commit d310476 refused it.

**Cause.** The [fix of OTHER-6](backup-restore.md) lets a restore find its table by the table id, for ever. But its writers, whose sequences say what
is loaded, expired.

**Fix.** Each batch has a source position, so those writers never expire. That also covers an interrupted restore that continues after the retention,
which refusing a table with commits would not. The cost is one writer for each part.

**Test:** `test_repeated_restore_changes_no_row_after_the_writer_retention`.
