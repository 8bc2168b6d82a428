# The status did not clear within 180 s after files were damaged (open)

An independent check of clients' histories damaged 23 files of one node, its index among them, on an overloaded machine. Commits continued and no answer
was wrong, but the wait for a replicated status timed out. The check did not record the problem's code. Six further injections cleared in 6 to 11 s.

**Cause.** Unknown. The node rebuilt its index, and found further damaged copies in bursts for nearly three minutes.

**Wrong guess.** A rebuild can restore a deleted object, whose damaged copy no peer can replace. A simulation with such a copy of a dropped table had no
under-replicated object after four minutes.

Without a trigger there is no test.
