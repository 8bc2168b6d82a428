"""Orphan collection beside two rounds in flight and a flush whose output a round installs."""

from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

from .search import Model

MAX_ATTEMPT_COUNT = 3
MAX_ROUNDS_IN_FLIGHT = 2
MAX_FLOOR = 2


class Guard(Enum):
    HEAD_UPDATE_CHECKS_FLOOR = auto()
    EPOCH_COVERS_PREPARED_FILES = auto()
    EPOCH_COVERS_FLUSH_OUTPUT = auto()
    FLOOR_RISES_BEFORE_LIVE_SET_IS_READ = auto()
    COLLECTOR_KEEPS_ITS_OWN_FLOOR = auto()


class StoredObject(NamedTuple):
    kind: str
    attempt: int
    epoch: int


Objects = frozenset[StoredObject]


class State(NamedTuple):
    floor: int = 0
    attempt_count: int = 0
    stored: Objects = frozenset({StoredObject("flush", 0, 0)})
    pending_outputs: Objects = frozenset({StoredObject("flush", 0, 0)})
    published: Objects = frozenset()
    rounds: tuple[Objects, ...] = ()
    manifest: StoredObject | None = None
    collector_floor: int | None = None
    collector_live_set: Objects | None = None


Steps = Iterator[tuple[str, State]]


class OrphansModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Steps:
        if state.attempt_count < MAX_ATTEMPT_COUNT and len(state.rounds) < MAX_ROUNDS_IN_FLIGHT:
            data = frozenset({StoredObject("data", state.attempt_count + 1, state.floor)})
            prepared = state._replace(attempt_count=state.attempt_count + 1, stored=state.stored | data)
            yield "prepare a round", prepared._replace(rounds=(*state.rounds, data))
            rounds = (*state.rounds, data | state.pending_outputs)
            yield (
                "prepare a round with the flush",
                prepared._replace(rounds=rounds, pending_outputs=frozenset()),
            )
        if state.rounds:
            yield from self.publish_round(state)
        yield from self.collect_orphans(state)

    def publish_round(self, state: State) -> Steps:
        if state.manifest is None:
            manifest = StoredObject("manifest", max(item.attempt for item in state.rounds[0]), state.floor)
            yield "write the manifest", state._replace(manifest=manifest, stored=state.stored | {manifest})
            return
        added = state.rounds[0] | {state.manifest}
        is_checked = {
            "manifest": True,
            "data": Guard.EPOCH_COVERS_PREPARED_FILES in self.guards,
            "flush": Guard.EPOCH_COVERS_FLUSH_OUTPUT in self.guards,
        }
        min_epoch = min(item.epoch for item in added if is_checked[item.kind])
        if min_epoch >= state.floor or Guard.HEAD_UPDATE_CHECKS_FLOOR not in self.guards:
            yield (
                "publish",
                state._replace(published=state.published | added, rounds=state.rounds[1:], manifest=None),
            )
        else:
            yield "refuse the head update", state._replace(rounds=(), manifest=None)

    def collect_orphans(self, state: State) -> Steps:
        if state.floor < MAX_FLOOR:
            raised = state._replace(floor=state.floor + 1)
            yield "raise the floor from another collector", raised
            if state.collector_floor is None:
                yield "raise the floor", raised._replace(collector_floor=raised.floor)
        if state.collector_live_set is None:
            if state.collector_floor or Guard.FLOOR_RISES_BEFORE_LIVE_SET_IS_READ not in self.guards:
                yield "read the live set", state._replace(collector_live_set=state.published)
        elif state.collector_floor:
            floor = (
                state.collector_floor if Guard.COLLECTOR_KEEPS_ITS_OWN_FLOOR in self.guards else state.floor
            )
            kept = frozenset(
                item for item in state.stored if item.epoch >= floor or item in state.collector_live_set
            )
            yield "delete orphans", state._replace(stored=kept, collector_floor=None, collector_live_set=None)

    def find_violation(self, state: State) -> str | None:
        return None if state.published <= state.stored else "a snapshot names a deleted object"
