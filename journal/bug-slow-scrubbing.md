# K5: corruption could accumulate unseen

## Symptom

The project's own records: the scrubber took 12 days for a TiB, and `verify` once passed over a damaged changelog file.

## Cause

The rate was fixed at 1 MiB/s, and `verify` reads the changelog like any reader, through the gateway's cache.

## Fix

The rate now rises so that a cycle takes a day, as far as commits leave it the time.

## Alternatives and cost

**Partly open:** `verify` and the scrubber still read through caches. That was not reached. The rate was not measured on a large disk.

## Test

`FailedDiskTest.scrubsALargeDiskWithinADay`. `MonitoringTest.verificationFindsAChangelogFileWithoutAnIntactCopy` is expected to fail.
