# `verify` passed while a tag was unreadable

## How it showed

An independent test of the operator's tools deleted a file that only a tag needed. The status recommended `verify`, which called the files intact.

## Cause

It read only the latest snapshot and the base of its fold.

## Fix

It also has the files of each tag checked, and names the tag. That costs one more read of the table for each tag.

## Test

`LostFilesTest`.
