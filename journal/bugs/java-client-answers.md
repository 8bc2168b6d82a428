# WRONG-16: four wrong answers of the Java client

## How it showed

An independent test of the clients found them.

## Cause

| Symptom | Cause |
|---|---|
| A follower skipped a batch after an allocation failure | It moved its position before it allocated the change columns |
| An applied restore was reported as `TABLE_NOT_FOUND` | An unknown outcome survived only a retryable error and one code for each call |
| `ArrowValues` stored `1e300` as infinity | It did not compare a floating-point value with its source |
| A text filter on a binary column was compared as Base64 | The check covered only the other direction |

## Fix

- A follower keeps a received batch until nothing can fail any more. Dropping the delivered rows of a resumed batch had the same fault.
- Every failure after an attempt with an unknown outcome is `COMMIT_UNKNOWN`.
- A floating-point column takes an integer that it holds exactly, and another number that it can print again, as in an import.
  `ArrowValues` also refuses an unpaired surrogate, a collection as a string and a number as Base64.
- A filter has a `byte[]` for exactly the binary columns of the schema that the read names. That costs a `describe_table` for a read with a
  text or binary filter value, unless the handle already knows that snapshot.

## Test

`StreamRetryTest`, `ActionFailoverTest`, `ArrowValuesTest` and `ClientSchemaTest`.
