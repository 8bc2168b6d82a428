# A valid lookup got `LIMIT_EXCEEDED` for the rows of other clients

**Found by** the check of the fix for STOP-2 on three `768m` nodes: 12 of 54 concurrent lookups of 30 MB were refused, although the limit was 34 MB.

**Cause.** A gateway combines concurrent lookups, and divides a batch that exceeds the limit. It did not if an owner answered after 8 ms: `LateLookups` gave the error to every request.

**Fix.** Such a request is repeated in a batch of its own.

**Test.** `LookupLimitScenarioTest`.
