# CSV inference changed or merged values

| Input | Result in 0.1.0 | Now |
|---|---|---|
| `192.168.100.201` (WRONG-30), `612 345 678`, `12E3` | A number | Text, unless another value of the column or `--decimal-mark` shows a quantity |
| `100,200 300,400` | One number | Text: a number has one group separator |
| The keys `1 000` and `1000` | One row | A string key |
| A malformed file that is valid below a later row under another delimiter | Read that way | Refused, naming `--delimiter` |
| A title that is the key's name, above a file with semicolons | One column of whole lines | The title is skipped |

**Keys.** Requiring one format would have turned the dates `7.1.2027` and `25.12.2027` into strings. `KeySpellings` instead compares the number of distinct
texts with that of distinct values, in at most 48 MB a key column, and requires one format only beyond that.

**Headers.** That the rows do not fit the earlier candidate was taken as evidence of a title. A malformed file gives the same evidence, so the rule is deleted.
The cost: an unpadded title such as `Sorted by city, id` above a file with tabs needs `--delimiter`.

**Not changed.** Outside the key, `1.1` and `1.10` are one number, and `1,234,567` is a number: quantities are far more common than versions and lists of that form.

**Cost.** Creating a table from 3 million rows of two columns took 4.1 and 4.1 s, against 3.3 and 3.6 s, alternately on three cores.

**Tests.** `TextParsingTest`.
