# Fault tests that had become narrower, or did not run (K34, K35)

A review of the project's history found these.

| Gap | Change |
|---|---|
| Nothing ran `keepsGuaranteesWhileDataDirectoriesAreAddedAndEmptied` (K34) | CI runs it |
| Each packed copy got only a flipped bit | One run still flips a bit of each, and in the other it gets one of the five kinds of damage. Inside a segment, truncation and deletion leave zeros. The segment files get the five kinds as before |
| The main process test no longer had default settings | It runs with and without them |
| Two ownership scenarios failed with another table id | No bug. Of 22 other ids, 11 fail one or both, always in the set-up and before any fault: the committer is not a coordinator, or owns no bucket. The other runs pass. `-DtableId` sets the id |
