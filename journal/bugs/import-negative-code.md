# An import dropped the zeros of `-007`

**Found by** an independent test of CSV imports. In a new table, `-007` became the integer -7 and shared a row with the key `-7`, while `007` stayed a string.

**Cause.** `ColumnSurvey` looked for a leading zero only in the first character.

**Fix.** It looks after the sign of the normalized number, which covers the Unicode minus too.

**Cost.** A column with a value such as `-01.5` is now a string, as one with `01.5` was. Existing tables are not affected.

**Not changed.** The keys `1 000` and `1000`, or `2024.1.1` and `2024.01.01`, are one key. Each pair spells one number or date, and a column gets the first type
that holds all its values. The documentation now says so.

**Test.** `infersATypeThatKeepsEveryValue` in `TextParsingTest`.
