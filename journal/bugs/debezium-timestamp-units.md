# K20: a timestamp without a schema was read in the column's unit

**Found by** a review of the documented limits. 9999-12-31 in milliseconds was stored as a day of 1978 in a column of microseconds.

**Cause.** `DebeziumTimes` assumed the column's unit, and guessed from ranges whether that was wrong. It also refused right values near 1970.

**Fix.** Such a number is refused, with its three readings, unless `--timestamp-unit` states the source's unit. It is then converted to the column's. The ranges are deleted.

**Cost.** Imports of timestamps without schemas need the option, and a wrong one is no longer noticed from the values.

**Not determined.** Another placeholder text equals an ordinary value, and base64 names no scale. `--placeholder` and `--decimal-mode precise` state them, and nothing in an event can check that.

**Test.** `ImportValuesTest.takesTheUnitOfATimestampWithoutASchemaOnlyFromTheOption`, which replaces the test of the ranges.
