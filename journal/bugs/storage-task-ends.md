# An unchecked exception ended scrubbing or reclamation until a restart

## Symptom

A code review found it. It was not seen on real processes.

## Cause

The tasks caught only `IOException`, and a read error during a directory listing is a `DirectoryIteratorException`.

## Fix

`LocalDisk.list` throws the cause, and a storage task that fails starts again after 1 s.

## Test

`FailedDiskTest.countsItsFilesAfterAnUncheckedFailureOfAListing`.
