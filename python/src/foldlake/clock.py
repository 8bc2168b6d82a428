"""The time that retry timeouts count."""

from __future__ import annotations

import time

from foldlake.connections import LOCK

# Above the longest delay between two attempts.
_MAX_STEP_SECONDS = 1


class RunningClock:
    """Stands still while the process is paused. The watchdog reads it for as long as a call waits."""

    def __init__(self) -> None:
        self._seconds = 0.0
        self._reading_time = time.monotonic()

    def read_seconds(self) -> float:
        with LOCK:
            previous_time, self._reading_time = self._reading_time, time.monotonic()
            self._seconds += min(self._reading_time - previous_time, _MAX_STEP_SECONDS)
            return self._seconds
