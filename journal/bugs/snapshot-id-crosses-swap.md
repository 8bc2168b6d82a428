# A restore with the old table's snapshot id reached its replacement (rest of K12)

An independent test of client histories paused a gateway during `restore_table` or `create_tag` without a table id, while another table took the name. In 4 of 30
trials the request was applied to the replacement, and the restore removed its row.

**Cause.** The check of the snapshot id and the action each resolved the name.

**Fix.** They share one handle, also in pins, scans and lookups. That saves a request to the coordinator.

**Test:** `FlightGatewayTest.resolvesTheNameOfASnapshotActionOnce`, for tags and pins.

**Not a bug.** The same test saw that a reader which resumes from a time continues in the replacement after such a swap. The answer is exactly that table's changes
after the time (S10). A reader of the replacement that follows it to its new name sends the same request, and T14 promises that it continues.
