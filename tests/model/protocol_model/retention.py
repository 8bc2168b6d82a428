"""Expiry of changelog files that are also data files until a flush, beside a tag, a pin and a consumer.

File N holds the changes of snapshot N.
"""

from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

from .search import Model

SNAPSHOT_COUNT = 3


class Guard(Enum):
    SNAPSHOTS_HOLD_UNFLUSHED_FILES = auto()
    TAGS_HOLD_UNFLUSHED_FILES = auto()
    CHANGELOG_HOLDS_FLUSHED_FILES = auto()
    PIN_HOLDS_SNAPSHOT_FLOOR = auto()
    CONSUMER_HOLDS_CHANGELOG_FLOOR = auto()
    EXPIRED_SNAPSHOT_IS_REFUSED = auto()
    FLOORS_RISE_BEFORE_DELETION = auto()


class State(NamedTuple):
    unflushed_files: tuple[frozenset[int], ...] = (frozenset(),)
    snapshot_floor: int = 0
    changelog_floor: int = 0
    tag: int | None = None
    pin: int | None = None
    consumer: int | None = None
    pending_deletions: frozenset[int] = frozenset()
    deleted: frozenset[int] = frozenset()


class RetentionModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        files = state.unflushed_files
        next_id = len(files)
        if next_id <= SNAPSHOT_COUNT:
            yield "publish", state._replace(unflushed_files=(*files, files[-1] | {next_id}))
            yield "publish with a flush", state._replace(unflushed_files=(*files, frozenset({next_id})))
        first_id = state.snapshot_floor if Guard.EXPIRED_SNAPSHOT_IS_REFUSED in self.guards else 0
        for snapshot_id in (None, *range(first_id, next_id)):
            yield f"set the tag to {snapshot_id}", state._replace(tag=snapshot_id)
            yield f"set the pin to {snapshot_id}", state._replace(pin=snapshot_id)
        for snapshot_id in (None, *range(state.changelog_floor, next_id)):
            yield f"set the consumer to {snapshot_id}", state._replace(consumer=snapshot_id)
        pin = state.pin if Guard.PIN_HOLDS_SNAPSHOT_FLOOR in self.guards else None
        consumer = state.consumer if Guard.CONSUMER_HOLDS_CHANGELOG_FLOOR in self.guards else None
        for snapshot_floor in range(state.snapshot_floor, next_id if pin is None else pin + 1):
            for changelog_floor in range(state.changelog_floor, snapshot_floor + 1):
                if consumer is None or changelog_floor <= consumer:
                    successor = self.expire_files(state, snapshot_floor, changelog_floor)
                    yield f"expire {snapshot_floor=} {changelog_floor=}", successor
        yield (
            "delete",
            state._replace(deleted=state.deleted | state.pending_deletions, pending_deletions=frozenset()),
        )

    def expire_files(self, state: State, snapshot_floor: int, changelog_floor: int) -> State:
        last_id = changelog_floor if Guard.CHANGELOG_HOLDS_FLUSHED_FILES in self.guards else snapshot_floor
        released = frozenset(range(1, last_id + 1)) - state.deleted
        if Guard.SNAPSHOTS_HOLD_UNFLUSHED_FILES in self.guards:
            released -= state.unflushed_files[snapshot_floor]
        if state.tag is not None and Guard.TAGS_HOLD_UNFLUSHED_FILES in self.guards:
            released -= state.unflushed_files[state.tag]
        if Guard.FLOORS_RISE_BEFORE_DELETION in self.guards:
            state = state._replace(snapshot_floor=snapshot_floor, changelog_floor=changelog_floor)
        return state._replace(pending_deletions=state.pending_deletions | released)

    def find_violation(self, state: State) -> str | None:
        for snapshot_id, files in enumerate(state.unflushed_files):
            is_readable = snapshot_id >= state.snapshot_floor or snapshot_id in (state.tag, state.pin)
            if is_readable and files & state.deleted:
                return "a readable snapshot lacks a file"
        positions = (
            [state.changelog_floor] if state.consumer is None else [state.changelog_floor, state.consumer]
        )
        if any(file > min(positions) for file in state.deleted):
            return "the retained changelog lacks a file"
        return None
