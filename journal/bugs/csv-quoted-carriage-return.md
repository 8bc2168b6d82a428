# LOSS-31: a carriage return in a quoted last field lost rows

**Found by** independent testing of the import fixes; 0.2.0 has it too. In a file with LF line endings, `1,"a<CR>b"` followed by `2,` was stored as one row with the value `2`.
The value `"a<CR>"` became null, and a file of one column lost 30 of 190 rows. The exit code was 0, also for Foldlake's own export.

**Cause.** FastCSV 4.1.0 keeps its flag for a preceding CR past the closing quote. It then takes the row's LF for the second half of a CRLF, and drops the field and the row's end.

**Fix.** FastCSV 4.4.1, whose source clears the flag at the quote. `CsvRowParser` is the only reader that uses the library.
Ending each row with CRLF in `CsvSplitter` would also have worked, at the price of a copy, and was not tried. Neither was a comparison of the parser's and the splitter's row counts.

**Cost.** None known; the new version was not timed.

**Tests.** `TextParsingTest.keepsTheRowAfterAQuotedCarriageReturn`, and `keepsEveryLineBreakOfAQuotedLastField` with random values under each line ending.
