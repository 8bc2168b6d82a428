# STOP-39: a slow, paused or interrupted client failed on a healthy cluster

Independent testing of 0.2.0 found three triggers, each during an outage of a few seconds.

| Trigger | Cause | Fix |
|---|---|---|
| A Java reader was not called for 62 s | The retry timeout counted that time | `ResumableStream` suspends it between calls |
| It was interrupted | The failure was made final before the interruptible delay | The retry stays due for the next call |
| A Java or Python process was paused for 70 s | The timeout counted the pause | It uses a clock that advances by at most 0.5 s (Python: 1 s) between two readings. The existing timer and watchdog threads read it |

One more attempt after the deadline would not do, since a gRPC channel can answer it with the failure of its last connection. Bounding each interval between two failures would lengthen the timeout for slow refusals.
The cost: a process that is starved of CPU retries for longer.

The tests are `countsNoTimeBetweenTwoCallsOfAReader`, `continuesAfterInterruptsDuringAnOutage` and `countsNoPauseOfTheProcess` in `StreamRetryTest`, and `test_counts_no_pause_of_the_process_in_the_retry_timeout`.
