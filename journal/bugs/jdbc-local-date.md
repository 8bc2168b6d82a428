# WRONG-43: `getObject(column, LocalDate.class)` dropped a timestamp's time

Independent testing of 0.2.0 found it. The manual says that a getter throws rather than change a value, but `ValueConverter` used the truncation of `getDate` for `LocalDate`,
and that of `getTime` for `LocalTime`. Both now throw, except for a date at midnight. `setObject` with `Types.DATE` or `Types.TIME` still takes its part.
A program that relied on the truncation must cast in SQL. The test is `JdbcTimesTest.refusesToDropAPartOfATimestampForAJavaTimeClass`.
