# A locale that is not installed changed non-ASCII arguments

## How it showed

An independent test of the command line set `LANG=en_US.UTF-8` on a machine without that locale. `foldlake get depots Zürich` printed no row,
`scan` and `sql` selected wrong rows, and all exited with 0.

## Cause

The JVM then stays in the C locale, and decodes each non-ASCII byte of an argument as U+FFFD. The launcher selected `C.UTF-8` only if the locale's name was `C` or `POSIX`.

## Fix

The launcher also selects `C.UTF-8` if `locale` reports an error or is missing. Checking only the character set would not do: one missing category,
such as a forwarded `LC_TIME` beside `LANG=C.UTF-8`, has the same effect. An installed locale is kept. As before, the launcher relies on the C library having `C.UTF-8`.

The cost is one short process for each command.

## Test

`python/tests/test_launcher.py`.
