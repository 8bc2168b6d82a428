# K21: `1.1` and `1.10` became one number outside the key

**Found by** the work on [inferred types](csv-inferred-types.md), which left it unchanged. **Cause.** `ColumnSurvey` prefers numbers.

| Option | Result |
|---|---|
| `KeySpellings` for every column | Typed prices such as `10` and `10.00` become strings, and each column takes up to 48 MB |
| A string if fractions differ in length and one ends with 0 | So do the typed prices `1.5` and `2.50` |
| Chosen: a string if two values of the form of a version are one number, and no value shows a quantity | Three bit sets. `--decimal-mark` makes them numbers, as for the other codes |

**Not changed.** `1.10` without `1.1`, and `1,234,567`, are numbers: spreadsheets save quantities that way, and no two values merge. A column with any other list, such as `1,2,3`, is a string already.

**Test.** `TextParsingTest.keepsVersionsAsStringsIfTwoWouldBeOneNumber`.
