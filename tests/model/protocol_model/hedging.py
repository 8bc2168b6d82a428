"""Two overlapping rounds on two buckets, whose prepares are hedged at a different standby for each bucket.

A prepare writes one changelog file for all its buckets, and a reader receives every row of an accepted file.
"""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import combinations
from typing import NamedTuple

from .search import Model

BUCKETS = (0, 1)
SNAPSHOT_IDS = (1, 2)


class Guard(Enum):
    FILE_IS_ACCEPTED_WHOLE = auto()
    EVERY_BUCKET_HAS_CHOSEN_BASE = auto()
    REJECTION_REPEATS_UNCOVERED_BUCKETS = auto()


class Prepare(NamedTuple):
    snapshot_id: int
    worker: str
    buckets: tuple[int, ...]
    is_repetition: bool = False


class File(NamedTuple):
    prepare: Prepare
    bases: tuple[Prepare | None, ...]


class State(NamedTuple):
    requests: frozenset[Prepare]
    finished_prepares: frozenset[Prepare] = frozenset()
    replies: frozenset[File] = frozenset()
    accepted: frozenset[File] = frozenset()


def find_prepare(prepares: list[Prepare], snapshot_id: int, bucket: int) -> Prepare | None:
    return max(
        (item for item in prepares if item.snapshot_id == snapshot_id and bucket in item.buckets),
        default=None,
    )


def find_chosen(state: State, snapshot_id: int, bucket: int) -> Prepare | None:
    return find_prepare([file.prepare for file in state.accepted], snapshot_id, bucket)


def list_chosen_bases(state: State, prepare: Prepare) -> tuple[Prepare | None, ...]:
    return tuple(find_chosen(state, prepare.snapshot_id - 1, bucket) for bucket in prepare.buckets)


class HedgingModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> Iterator[State]:
        requests = frozenset(Prepare(snapshot_id, "owner", BUCKETS) for snapshot_id in SNAPSHOT_IDS)
        hedges = [
            Prepare(snapshot_id, f"standby{bucket}", (bucket,))
            for snapshot_id in SNAPSHOT_IDS
            for bucket in BUCKETS
        ]
        for hedge_count in range(len(hedges) + 1):
            for selected in combinations(hedges, hedge_count):
                yield State(requests.union(selected))

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        for prepare in sorted(state.requests):
            candidates = [list_chosen_bases(state, prepare)]
            if not prepare.is_repetition:
                own = [item for item in state.finished_prepares if item.worker == prepare.worker]
                candidates.append(
                    tuple(find_prepare(own, prepare.snapshot_id - 1, bucket) for bucket in prepare.buckets)
                )
            for bases in candidates:
                if prepare.snapshot_id == 1 or all(bases):
                    successor = state._replace(
                        requests=state.requests - {prepare},
                        finished_prepares=state.finished_prepares | {prepare},
                        replies=state.replies | {File(prepare, bases)},
                    )
                    yield f"run {prepare}", successor
        for file in state.replies:
            if file.prepare.snapshot_id == 1 or all(list_chosen_bases(state, file.prepare)):
                yield (
                    f"receive {file.prepare}",
                    self.receive_file(state._replace(replies=state.replies - {file}), file),
                )

    def receive_file(self, state: State, file: File) -> State:
        prepare = file.prepare
        uncovered = tuple(
            bucket for bucket in prepare.buckets if not find_chosen(state, prepare.snapshot_id, bucket)
        )
        matches = [
            base == chosen for base, chosen in zip(file.bases, list_chosen_bases(state, prepare), strict=True)
        ]
        is_needed = (
            uncovered == prepare.buckets if Guard.FILE_IS_ACCEPTED_WHOLE in self.guards else bool(uncovered)
        )
        has_base = all(matches) if Guard.EVERY_BUCKET_HAS_CHOSEN_BASE in self.guards else any(matches)
        if is_needed and has_base:
            return state._replace(accepted=state.accepted | {file})
        if uncovered and Guard.REJECTION_REPEATS_UNCOVERED_BUCKETS in self.guards:
            return state._replace(
                requests=state.requests | {prepare._replace(buckets=uncovered, is_repetition=True)}
            )
        return state

    def find_violation(self, state: State) -> str | None:
        delivered = [
            (file.prepare.snapshot_id, bucket) for file in state.accepted for bucket in file.prepare.buckets
        ]
        if len(delivered) > len(set(delivered)):
            return "a change is delivered twice"
        if any(file.bases != list_chosen_bases(state, file.prepare) for file in state.accepted):
            return "a result marks rows in a rejected file"
        return None

    def is_finished(self, state: State) -> bool:
        return all(
            find_chosen(state, snapshot_id, bucket) for snapshot_id in SNAPSHOT_IDS for bucket in BUCKETS
        )
