# The launcher and `verify`

## Deciding when to build

Modification times change when a tree is copied, and a deployed tree has no Git metadata. The launcher therefore names
each build by a checksum of the sources. A build is assembled under a lock and published by a rename. Overwriting one
directory was rejected: a JVM opens its jars lazily, so a rebuild would break running nodes. Three concurrent first
calls made one build, in 9 s with a filled Maven cache.

A node's class path travels in `CLASSPATH`. `cluster start` recognises its processes by their command line, because
process ids are reused, and a test's class path would push the data directory past the part of it that the JDK reads.

## Start-up time

`foldlake get` against a local cluster, three alternating runs, with a load average of about 70 on 32 cores:

| Variant | Wall time |
|---|---|
| C1 only, serial collector | 1.56 to 1.64 s |
| The same with a class data archive | 1.07 to 1.15 s |

The archive is written by the first successful short command and then renamed. `-XX:+AutoCreateSharedArchive` would be
one flag, but concurrent commands would all write the same file, and `--help` would train it on the wrong classes.

## `verify` under expiry

`verify` needs an old snapshot and the changelog after it while retention moves on. A temporary consumer would hold
the changelog, but a killed `verify` would leave it there for seven days. Instead it opens both scans and the changelog
together and reads them concurrently, so the servers' scan pins do the holding. If expiry wins anyway, the next attempt
starts half as far back, and the last ones let the server choose and pin the base.

The first corruption test flipped a bit in the largest stored file, and `verify` passed. It fails as expected when the
bit is in a data file. `verify_table` reads data files past the caches, whereas the changelog is read like any reader
reads it, so a cached copy can hide damage on disk until scrubbing finds it.
