# OTHER-21: a repeated delete got `SEQUENCE_REUSED` under `aggregation`

**Found by** independent testing of 0.2.0. The repetition had or lacked the columns outside the key, which the protocol allows for deletes.

**Cause.** An omitted column is null, and a present one has a zero value in a delete, so the content hashes differ. The comparison by column was used only under `partial_update`.

**Fix.** It is used under every rule that allows omitted columns.

**Test:** `test_repeats_partial_deletes_with_other_columns`.
