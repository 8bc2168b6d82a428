"""Python iterators that native threads read through the Arrow stream protocol."""

from __future__ import annotations

import atexit
import os
import threading
import time
import weakref
from collections.abc import Iterator

import pyarrow as pa

# A reader that has not asked for a batch for this long does not read ahead.
_IDLE_SECONDS = 0.2

_OPEN_EXPORTS: weakref.WeakSet[ExportedBatches] = weakref.WeakSet()


class ExportedBatches:
    """Batches whose readers are stopped before the interpreter finalizes.

    pyarrow's scanner reads ahead after DuckDB has finished a query with LIMIT. A thread that calls Python
    during finalization never returns, and the process would wait for that thread for ever.
    """

    def __init__(self, batches: Iterator[pa.RecordBatch]) -> None:
        self._batches = batches
        self._lock = threading.Lock()
        self._is_stopped = False
        self._process_id = os.getpid()
        _OPEN_EXPORTS.add(self)

    def __iter__(self) -> ExportedBatches:
        return self

    def __next__(self) -> pa.RecordBatch:
        with self._lock:
            if self._is_stopped:
                raise RuntimeError("the scan was stopped because the interpreter exits")
            return next(self._batches)

    def stop_reading(self) -> None:
        """Fail later reads, and wait for the one in progress. A forked child has no such thread."""
        self._is_stopped = True
        if self._process_id == os.getpid():
            with self._lock:
                self._batches = iter(())


@atexit.register
def _stop_exports() -> None:
    if exports := list(_OPEN_EXPORTS):
        for export in exports:
            export.stop_reading()
        # A reader still needs the interpreter to receive the error and to release the iterator.
        time.sleep(_IDLE_SECONDS)
