# STOP-s3-stalled-upload: one stalled upload stopped a table for 10 minutes

An independent test of the operator's tools let one connection to S3 stop reading a put of 7 MiB. The table's commits had no reply for 602 s.

## Cause

The socket timeout of 5 s covers only reads, so the write blocked until the round timed out.

## Fix

`UploadTimeoutClient` aborts any request whose connection takes none of its body for 5 s, and the SDK repeats it on another. That covers parts, manifests and
compaction too. The SDK's own attempt timeout would also have failed uploads that progress on a slow link.

## Test

`S3FailureTest.repeatsUploadWhoseBodyIsNotRead`.
