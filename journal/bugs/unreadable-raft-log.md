# STOP-5: an unreadable Raft log was set aside as corrupt

## Symptom

An independent test of recovery started two of three coordinators with a read-only segment, or with reads that returned `EIO`. Both intact
logs were moved to `damaged-*`, and there was no quorum after the fault had ended.

## Cause

Any failure to open the log counted as corruption if a probe write beside it succeeded.

## Fix

A failure that a system call reported now fails the start. Ratis swallows some read errors and fails later for another reason, so a log
counts as corrupt only if it fails to open twice while all its files can be read and written. If no member holds a log, the waiting members
say so, and name the procedure for it.

## Alternatives and cost

Ratis throws plain `IOException` and `IllegalStateException` for corruption too, so a list of exception types cannot identify it. A
permanently unreadable file now needs an operator to delete that member's directory.

## Test

`FailedLogTest.keepsALogThatCannotBeRead`.
