# WRONG-31: an interrupted Python reader skipped a batch

Independent testing of 0.2.0 found it: followers that continued after `KeyboardInterrupt` delivered 405,779 to 469,229 of 500,000 rows.

The position advanced before the batch was built. The same mistake had a second form: an exception ends a generator, so the next call of the same iterator
raised `StopIteration`, and an interrupted scan or bounded stream looked complete.

Assigning just before `yield` and restoring on an exception was rejected. Python runs signal handlers when a generator resumes, which is inside the same `try`, so a delivered batch would be repeated.
`ResumableIterator.__next__` assigns the position last, with no call after it, and after any exception opens new calls from the position. Scans, streams and followers share it. It costs one method call for each batch.

`test_reader_delivers_each_row_once` in `test_interrupted_lines.py` raises at each line and after each native call.
