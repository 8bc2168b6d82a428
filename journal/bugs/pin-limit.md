# ACCESS-4: a reader's pins made every scan fail

**Found by** an independent stress test. After 10,000 `pin_snapshot` calls, the administrator's scan got `LIMIT_EXCEEDED`.

**Cause.** Clients, Iceberg loads and the gateways' running reads shared one limit.

**Fix.** A pin has a kind, and each kind has the limit to itself. Iceberg loads have their own because a reader can create those too. The kind
is a field of the command, not derived from the id's prefix, so that older log entries replay to the same refusals.

**Cost.** A table can have 40,000 pins.

**Test.** `TableRecordTest.limitsEachKindOfPinSeparately`.
