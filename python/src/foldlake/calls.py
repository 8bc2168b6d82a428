"""Blocking calls on threads of their own, since pyarrow runs no signal handler while it waits."""

from __future__ import annotations

import _thread
import queue
import sys
import threading
import traceback
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import CancelledError
from contextlib import contextmanager
from typing import Any, Generic, TypeVar

Result = TypeVar("Result")

# Its attribute `call` is the BackgroundCall that runs on this thread.
_THREAD_STATE = threading.local()


class BackgroundCall(Generic[Result]):
    """A function call that one thread waits for, and that any thread can abandon.

    `Thread.start` and `Future` wait on a `Condition`, which a KeyboardInterrupt can leave in a wrong state.
    `_thread` and `SimpleQueue` are native, so each of their operations happens completely or not at all.
    """

    def __init__(self, function: Callable[[], Result]) -> None:
        self.is_started = False
        self.is_abandoned = False
        self.cancellations: list[Callable[[], None]] = []
        self._function = function
        # The first element is the outcome.
        self._outcomes: list[tuple[Any, BaseException | None]] = []
        self._has_ended = False
        self._events: queue.SimpleQueue[None] = queue.SimpleQueue()

    def start_call(self, thread_name: str | None = None) -> None:
        """With `thread_name`, run the function on a `Thread`, which a native thread starts."""
        # A finalizing interpreter starts no thread, but a `__del__` can still commit or read.
        if sys.is_finalizing():
            self._run_function()
        elif thread_name is None:
            _thread.start_new_thread(self._run_function, ())
        else:
            _thread.start_new_thread(self._start_thread, (thread_name,))
        self.is_started = True

    def _start_thread(self, name: str) -> None:
        try:
            threading.Thread(target=self._run_function, name=name, daemon=True).start()
        except RuntimeError as error:
            self._has_ended = True
            self.abandon_call(error)

    def wait_for_outcome(self) -> None:
        while not self._outcomes:
            self._events.get()

    def get_result(self) -> Result:
        self.wait_for_outcome()
        result: Result
        result, error = self._outcomes[0]
        if error is not None:
            raise error
        return result

    def abandon_call(self, error: BaseException | None = None) -> None:
        """Cancel what the function waits for, and let `get_result` raise `error` at once."""
        self.is_abandoned = True
        self._outcomes.append((None, error or CancelledError()))
        self._events.put(None)
        for cancel in list(self.cancellations):
            cancel()

    def wait_for_end(self) -> None:
        while self.is_started and not self._has_ended:
            self._events.get()

    def _run_function(self) -> None:
        _THREAD_STATE.call = self
        try:
            self._outcomes.append((self._function(), None))
        except BaseException as error:
            # Its frames refer to the gRPC call, which would keep gRPC running across a fork.
            traceback.clear_frames(error.__traceback__)
            self._outcomes.append((None, error))
        del self._function
        _THREAD_STATE.call = None
        self._has_ended = True
        self._events.put(None)


def check_abandonment() -> None:
    """Raise CancelledError on the thread of an abandoned call."""
    if (call := getattr(_THREAD_STATE, "call", None)) is not None and call.is_abandoned:
        raise CancelledError


@contextmanager
def cancel_on_abandonment(cancel: Callable[[], None]) -> Iterator[None]:
    """Call `cancel` if the call that runs on this thread is abandoned before the body ends."""
    if (call := getattr(_THREAD_STATE, "call", None)) is None:
        yield
        return
    call.cancellations.append(cancel)
    try:
        if call.is_abandoned:
            cancel()
        yield
    finally:
        call.cancellations.remove(cancel)


def run_in_background(
    functions: Sequence[Callable[[], Result]], cancel: Callable[[], None] = lambda: None
) -> list[Result]:
    """Run the functions concurrently. After an error or an interrupt, abandon them and call `cancel`.

    That must end them soon, because it then waits for them.
    """
    calls = [BackgroundCall(function) for function in functions]
    try:
        for call in calls:
            call.start_call()
        return [call.get_result() for call in calls]
    except BaseException:
        for call in calls:
            call.abandon_call()
        cancel()
        for call in calls:
            call.wait_for_end()
        raise


def start_thread(thread: threading.Thread) -> None:
    """Replace `thread.start()`, in which a KeyboardInterrupt can become a RuntimeError or a deadlock."""
    run_in_background([thread.start])
