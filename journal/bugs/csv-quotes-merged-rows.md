# WRONG-37: a quote in a file without quoting merged rows

**Found by** independent testing of 0.2.0. In a TSV file, one title began with `"` and a later one ended with it. 1,000 rows became 110, with exit code 0.

**Cause.** Quoting was always applied, although the file also has a reading without it.

**Fix.** `--quote double|none`. Without it, the first doubtful field starts one pass without quoting. If every line then has the header's fields, the import stops.
The same mistake dropped the quotes of a title such as `"Heroes"`.

| Option | Result |
|---|---|
| Check only the lines of the quoted field | Refuses a large CSV file for one address such as `"Quay 1, Floor 2⏎Cork, Ireland"` |
| Check only tabs and pipes | A program that joins values with commas has the same fault |
| Chosen: check the whole file, unless a column name is quoted. With commas or semicolons, a key that is no integer among integers continues a value | A file with one quoted delimiter anywhere is accepted, and the pass ends there |

An export with a value of several lines now has the mark in its header, so that it is never refused.

**Cost.** At most one more pass, for a file with a doubtful field. An export with a value of several lines is copied once, to mark it.

**Tests.** `TextParsingTest.refusesQuotesThatCanBeText` and `readsTheQuotesOfSpreadsheetsAndCsvWriters`; `ImportValuesTest.readsQuotesAsTheOptionStates`.
