"""Publication that is pushed to one node, which serves a stream and lookups.

Pushes can be lost and reordered. Snapshot N changes bucket N modulo 2, and its push names only that bucket.
One round can fail, after the node has cached its changelog buffer.
"""

from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

from .search import Model, replace_element

SNAPSHOT_COUNT = 3
BUCKET_COUNT = 2


class Guard(Enum):
    PUSH_FOLLOWS_HEAD_UPDATE = auto()
    GAP_LOADS_MANIFEST = auto()
    OLD_PUSH_IS_IGNORED = auto()
    SILENCE_READS_HEAD = auto()
    BUFFERS_ARE_KEYED_BY_OBJECT_ID = auto()
    LOOKUP_READS_HEAD = auto()


class File(NamedTuple):
    snapshot_id: int
    attempt: int


class State(NamedTuple):
    published: tuple[File, ...] = ()
    failure_count: int = 0
    pushes: frozenset[File] = frozenset()
    buffers: frozenset[File] = frozenset()
    node_snapshot_id: int = 0
    node_versions: tuple[File | None, ...] = (None,) * BUCKET_COUNT
    delivered: tuple[File, ...] = ()


class PublicationModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        if len(state.published) < SNAPSHOT_COUNT:
            file = File(len(state.published) + 1, state.failure_count)
            pushed = state._replace(pushes=state.pushes | {file})
            yield f"cache {file}", state._replace(buffers=state.buffers | {file})
            yield f"publish {file}", pushed._replace(published=(*state.published, file))
            yield f"fail {file}", state._replace(failure_count=1)
            if Guard.PUSH_FOLLOWS_HEAD_UPDATE not in self.guards:
                yield f"push {file}", pushed
        for file in sorted(state.pushes):
            successor = state._replace(pushes=state.pushes - {file})
            yield f"lose the push of {file}", successor
            if file.snapshot_id > state.node_snapshot_id + 1 and Guard.GAP_LOADS_MANIFEST in self.guards:
                yield f"load manifests up to {file}", self.load_manifests(successor, file.snapshot_id)
            elif file.snapshot_id > state.node_snapshot_id or Guard.OLD_PUSH_IS_IGNORED not in self.guards:
                yield f"apply the push of {file}", self.apply_snapshot(successor, file)
        if Guard.SILENCE_READS_HEAD in self.guards:
            yield "read the head", self.load_manifests(state, len(state.published))

    def load_manifests(self, state: State, snapshot_id: int) -> State:
        for file in state.published[state.node_snapshot_id : snapshot_id]:
            state = self.apply_snapshot(state, file)
        return state

    def apply_snapshot(self, state: State, file: File) -> State:
        content = file
        if Guard.BUFFERS_ARE_KEYED_BY_OBJECT_ID not in self.guards:
            content = max(
                (item for item in state.buffers if item.snapshot_id == file.snapshot_id), default=file
            )
        return state._replace(
            node_snapshot_id=file.snapshot_id,
            node_versions=replace_element(state.node_versions, file.snapshot_id % BUCKET_COUNT, file),
            delivered=(*state.delivered, content),
        )

    def find_violation(self, state: State) -> str | None:
        if state.delivered != state.published[: len(state.delivered)]:
            return "a stream differs from the published changelog"
        searched = (
            self.load_manifests(state, len(state.published))
            if Guard.LOOKUP_READS_HEAD in self.guards
            else state
        )
        if set(filter(None, searched.node_versions)) != set(state.published[-BUCKET_COUNT:]):
            return "a lookup differs from the head"
        return None

    def is_finished(self, state: State) -> bool:
        return state.delivered == state.published
