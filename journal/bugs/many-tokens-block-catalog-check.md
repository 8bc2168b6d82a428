# Over 2 MiB of token rights blocked the catalog check (STOP-16)

An independent test of storage found it. The last command of a restore carried all tokens, and a log entry holds 2 MB.

Tokens now travel ten to an entry. The ids of dropped tables, of which there can be 100,000, had the same defect and travel 10,000 to an entry. Neither
command raises the catalog's version, as `PutToken` would, so an interrupted restore is still repeated. The cost is two commands in format version 4.

Test: `CatalogCheckTest.restoresARevocationAndMoreTokensThanOneLogEntryHolds`.
