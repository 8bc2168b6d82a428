# OTHER-11: `cluster start` forgot its object store

## How it showed

An independent test of operations started a cluster again without `FOLDLAKE_OBJECT_STORE`, and its nodes exited.

## Cause

`cluster.json` lacked the setting.

## Fix

It is recorded once started nodes are ready, so a mistyped store is never kept. The AWS credentials, region and endpoint still come from the SDK's variables and files.

## Test

`S3ClusterStartTest`.
