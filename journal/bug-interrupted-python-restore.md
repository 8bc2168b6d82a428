# An interrupted Python restore deletes a later commit (open)

An independent test of the clients interrupted `restore_table` while its gateway was paused, restored again and committed a row. When the gateway continued,
the first restore ran and deleted that row.

**Cause**, from reading: only commits are settled before an interrupt is raised. Alterations, renames and drops take the restore's path.
No fix has been tried, and no test shows it.
