"""Recovery of a head from the stored manifests, after the coordinators are lost with rounds in flight.

Each snapshot's data shares the put of its manifest, so an interrupted put can leave the manifest alone.
"""

from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

from .search import Model

MAX_ATTEMPT_COUNT = 4


class Guard(Enum):
    MANIFEST_WAITS_FOR_PUBLISHED_PARENT = auto()
    ROUND_WITH_MANIFEST_IS_NOT_REFUSED = auto()
    RECOVERY_CHECKS_OBJECTS = auto()
    RECOVERY_TAKES_LAST_ATTEMPT = auto()


# The attempts that make up a snapshot, from snapshot 1 on.
History = tuple[int, ...]


class State(NamedTuple):
    attempt_count: int = 0
    head: History = ()
    rounds: tuple[History, ...] = ()
    manifests: frozenset[History] = frozenset({()})
    attempts_with_data: frozenset[int] = frozenset()
    refused_attempts: frozenset[int] = frozenset()


class RecoveryModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        if state.attempt_count < MAX_ATTEMPT_COUNT:
            attempt = state.attempt_count + 1
            started = (*(state.rounds[-1] if state.rounds else state.head), attempt)
            yield f"start {attempt=}", state._replace(attempt_count=attempt, rounds=(*state.rounds, started))
        for index, history in enumerate(state.rounds):
            attempt = history[-1]
            if index == 0 or Guard.MANIFEST_WAITS_FOR_PUBLISHED_PARENT not in self.guards:
                yield (
                    f"store the manifest of {attempt=}",
                    state._replace(manifests=state.manifests | {history}),
                )
                yield (
                    f"store the data of {attempt=}",
                    state._replace(attempts_with_data=state.attempts_with_data | {attempt}),
                )
            if index == 0 and history in state.manifests and attempt in state.attempts_with_data:
                yield f"publish {attempt=}", state._replace(head=history, rounds=state.rounds[1:])
            refused = {later[-1] for later in state.rounds[index:]}
            if Guard.ROUND_WITH_MANIFEST_IS_NOT_REFUSED in self.guards:
                refused -= {manifest[-1] for manifest in state.manifests if manifest}
            yield (
                f"fail {attempt=}",
                state._replace(
                    rounds=state.rounds[:index], refused_attempts=state.refused_attempts | refused
                ),
            )

    def recover_head(self, state: State) -> History:
        snapshot_id = max(map(len, state.manifests))
        candidates = sorted(manifest for manifest in state.manifests if len(manifest) == snapshot_id)
        history = candidates[-1 if Guard.RECOVERY_TAKES_LAST_ATTEMPT in self.guards else 0]
        is_complete = state.attempts_with_data.issuperset(history)
        return history if is_complete or Guard.RECOVERY_CHECKS_OBJECTS not in self.guards else history[:-1]

    def find_violation(self, state: State) -> str | None:
        recovered = self.recover_head(state)
        if recovered[: len(state.head)] != state.head:
            return "a published commit is lost"
        if not state.attempts_with_data.issuperset(recovered):
            return "the recovered head lacks an object"
        if state.refused_attempts.intersection(recovered):
            return "a refused commit is published"
        return None
