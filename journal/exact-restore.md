# A restore beside running writers

## Problem

A restore committed the difference between its target and the snapshot at its start. A commit that landed meanwhile was overwritten in the keys
that the restore wrote and kept in the others. The result was neither the target nor the target plus that commit, and no error said so.

## Options

| Option | Outcome |
|---|---|
| Refuse the restore if any commit intervened | Right, but a table with steady traffic could never be restored |
| Refuse it only if the keys overlap | The same for hot keys, and the check must be atomic with the publication |
| Delay writers from the start of every restore | Needs a call to the committer before the duration is known, and stalls writers for a restore that will take too long |
| Refuse, then delay writers for a second attempt | Chosen. The first attempt measures the duration. The delay is in the committer's memory only, since the condition on the base gives the safety |
| Follow the changelog from the first difference, and delay writers only for the last step | Not built. It would lift the limit of 9 s for large tables with traffic |

The content hash of such a restore is that of its target, because a retry has another base and other rows.
