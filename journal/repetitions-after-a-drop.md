# Repeating a commit after a dropped column

## Problem

A writer that restarted after `drop_column` opened the table in its new schema, and could not repeat its last commit. With the column it got
`INVALID_ARGUMENT`. Without it, the content hash differed, and it got `SEQUENCE_REUSED`.

## With the column

When a call's Arrow schema does not fit and its sequence is published, the gateway decodes it in the schema of that commit. The history is
read only after that failure, so other commits pay nothing. A new sequence in such a call still gets the first error: its column would be discarded silently.

## Without the column

| Option | Outcome |
|---|---|
| Accept any rows across a drop | Wrong: a reused sequence would lose a commit silently |
| Compare only keys and operations | Wrong in the same way for other values |
| A hash for each column | Exact, but 4 KB in the manifest and the history for each commit of a table of 1,000 columns |
| Eight power sums of the column hashes | Chosen. 34 bytes for any table. Any 7 columns can be cancelled, and at least 31 bits check the others |

The content hash stays, since histories of format version 1 have only that, and it decides within one schema. The column hashes are a second
pass over the rows, with one multiplication for each value.

On a shared machine, for commits of 2,000 rows of 14 integers, that pass took 4 to 9 ns a row, of 11 to 25 ns for both hashes.
