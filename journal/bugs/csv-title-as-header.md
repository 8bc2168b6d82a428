# A CSV import took a title for the header

## How it showed

An independent test of [the previous fix](csv-header-in-data-row.md) put `Depot, city and weight;;` above `Depot;City;Weight, kg` and `D1;Cork;1,5`.
The import exited with 0 and stored the key `D1;Cork;1`. Other titles with the key's name caused refusals. d310476 imported them all.

## Cause

The earliest row that names the key under any delimiter was the header. Before that, the widest was. Neither tells a title above a header from a header above data.

## Fix

If delimiters find their headers in different lines, `CsvSource` validates the rows below each, and `CsvHeaderCandidate` compares each pair:

| Evidence | Header |
|---|---|
| The earlier row ends with empty fields up to the later one's width, as a spreadsheet writes titles | Later |
| Only one reading is valid | That one, unless it is the later and the file also looks like a damaged table: its header is a last row that fits the earlier one, or is narrower than one that some rows fit |
| Both are valid, and the earlier is wider | Earlier, as in d310476 |
| Both are valid, and the later has no rows | Earlier, if it is as wide, or has several rows and no space after its delimiters |
| Anything else | Refused; `--delimiter` decides |

## Failed attempts

Preferring any reading with rows to one without imported the titles of an empty report as rows. Validating whole blocks refused empty reports with quoted headers.

## Cost

Such a file is read once more for each pass, and the command has one more option. Some files with two readings, for which d310476 guessed right, need that option.
A malformed file that is entirely valid under another delimiter and header is read that way.

## Test

`skipsATitleThatNamesTheKeyUnderAnotherDelimiter` and `refusesAFileWithTwoPossibleHeaders` in `TextParsingTest`, and `selectsOneOfTwoHeadersByTheDelimiterOption` in `ImportValuesTest`.

Of 1,500 generated files with such titles and values, 1,474 are read correctly, 26 ask for `--delimiter`, and none is misread. d310476 read 1,124 correctly and misread 20.
Of its 1,124, 14 now ask: 11 with two valid readings, and 3 without rows that also look like a damaged table.
