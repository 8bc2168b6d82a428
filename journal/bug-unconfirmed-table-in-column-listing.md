# An unconfirmed table fails an unfiltered `information_schema.columns` (not changed)

An independent test of SQL reverted the coordinators and damaged one table's last manifest. The listing of all columns then got `TEMPORARILY_REFUSED`
until the loss was accepted.

The listing opens every table, and that table's current schema is unknown, since the lost commit can be an alteration. Omitting the table or listing
an older schema would be a wrong answer, so the error stays. A filter on `table_name` avoids it. It has no test.
