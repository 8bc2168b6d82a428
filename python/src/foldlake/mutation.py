"""What a call knows about the outcome of its request with an effect."""

from __future__ import annotations

from concurrent.futures import CancelledError
from dataclasses import dataclass

from foldlake.connections import LOCK


@dataclass
class Mutation:
    """Shared by a call and its attempts, which have threads of their own and can outlive it."""

    # The exception, such as KeyboardInterrupt, that the call raises once it has an outcome.
    interrupt: BaseException | None = None
    # The attempts that have been sent completely and are not known to have been refused.
    sent_count: int = 0
    is_applied: bool = False
    # Whether the request is a commit that has used its sequence without applying its rows.
    is_conflict: bool = False

    def is_outcome_unknown(self) -> bool:
        return self.sent_count > 0 and not self.is_applied

    def record_interrupt(self, error: BaseException) -> None:
        """Defer the first interrupt, and raise any further one."""
        with LOCK:
            if self.interrupt is not None:
                raise error
            self.interrupt = error

    def check_interrupt(self) -> None:
        """End an attempt after an interrupt, unless it has to settle an earlier attempt."""
        if self.interrupt is not None and not self.is_outcome_unknown():
            raise CancelledError

    def record_sending(self) -> None:
        """Call this before the message that lets a gateway apply the request."""
        with LOCK:
            self.check_interrupt()
            self.sent_count += 1
