"""One put of several objects to two replicas, which can crash, lose power and receive the put again."""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import combinations
from typing import NamedTuple

from .search import Model, replace_element

OBJECT_NAMES = ("data", "changelog", "positions")
REPLICA_COUNT = 2


class Guard(Enum):
    REPLY_FOLLOWS_SYNC = auto()
    FULL_SEGMENT_IS_SYNCED = auto()
    REPETITION_CHECKS_EVERY_OBJECT = auto()
    REPETITION_SYNCS_EXISTING_OBJECTS = auto()
    MANIFEST_WAITS_FOR_EVERY_REPLICA = auto()


class Replica(NamedTuple):
    durable: frozenset[str] = frozenset()
    unsynced_in_open_segment: frozenset[str] = frozenset()
    unsynced_in_full_segments: frozenset[str] = frozenset()
    remaining_names: tuple[str, ...] | None = None
    has_replied: bool = False

    def list_unsynced(self) -> frozenset[str]:
        return self.unsynced_in_open_segment | self.unsynced_in_full_segments

    def sync_open_segment(self) -> "Replica":
        return self._replace(
            durable=self.durable | self.unsynced_in_open_segment, unsynced_in_open_segment=frozenset()
        )


class State(NamedTuple):
    replicas: tuple[Replica, ...] = (Replica(),) * REPLICA_COUNT
    is_published: bool = False


class BatchedPutModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        for index, replica in enumerate(state.replicas):
            for description, successor in self.list_replica_steps(replica):
                replicas = replace_element(state.replicas, index, successor)
                yield f"replica={index}: {description}", state._replace(replicas=replicas)
        replies = [replica.has_replied for replica in state.replicas]
        if all(replies) if Guard.MANIFEST_WAITS_FOR_EVERY_REPLICA in self.guards else any(replies):
            yield "write the manifest", state._replace(is_published=True)

    def list_replica_steps(self, replica: Replica) -> Iterator[tuple[str, Replica]]:
        yield "crash the process", replica._replace(remaining_names=None)
        unsynced = sorted(replica.list_unsynced())
        for kept_count in range(len(unsynced) + 1):
            for kept in combinations(unsynced, kept_count):
                yield (
                    f"lose power, {kept=}",
                    Replica(replica.durable.union(kept), has_replied=replica.has_replied),
                )
        if replica.remaining_names is None:
            yield "receive the put", self.receive_put(replica)
        elif replica.remaining_names:
            name, remaining = replica.remaining_names[0], replica.remaining_names[1:]
            appended = replica.unsynced_in_open_segment | {name}
            yield (
                f"append {name}",
                replica._replace(unsynced_in_open_segment=appended, remaining_names=remaining),
            )
            full = replica.sync_open_segment() if Guard.FULL_SEGMENT_IS_SYNCED in self.guards else replica
            yield (
                "start a segment",
                full._replace(
                    unsynced_in_open_segment=frozenset(), unsynced_in_full_segments=full.list_unsynced()
                ),
            )
        else:
            synced = replica.sync_open_segment() if Guard.REPLY_FOLLOWS_SYNC in self.guards else replica
            yield "reply", synced._replace(remaining_names=None, has_replied=True)

    def receive_put(self, replica: Replica) -> Replica:
        missing = tuple(
            name for name in OBJECT_NAMES if name not in replica.durable | replica.list_unsynced()
        )
        if OBJECT_NAMES[-1] not in missing and Guard.REPETITION_CHECKS_EVERY_OBJECT not in self.guards:
            missing = ()
        if not missing and Guard.REPETITION_SYNCS_EXISTING_OBJECTS not in self.guards:
            return replica._replace(has_replied=True)
        return replica._replace(remaining_names=missing)

    def find_violation(self, state: State) -> str | None:
        if state.is_published and any(replica.durable != set(OBJECT_NAMES) for replica in state.replicas):
            return "a manifest names an object that is not durable"
        return None
