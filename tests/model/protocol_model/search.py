"""Breadth-first search of every state that a model can reach."""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Hashable, Iterable
from enum import Enum
from typing import ClassVar, Generic, NamedTuple, TypeVar

StateT = TypeVar("StateT", bound=Hashable)
ElementT = TypeVar("ElementT")

DEADLOCK = "no step is possible, but the work is unfinished"


class Model(ABC, Generic[StateT]):
    """A state machine with immutable states. Each member of `guard_type` is a rule that can be removed."""

    guard_type: ClassVar[type[Enum]]

    def __init__(self, removed_guard: Enum | None = None) -> None:
        self.guards = frozenset(guard for guard in self.guard_type if guard is not removed_guard)

    @abstractmethod
    def list_initial_states(self) -> Iterable[StateT]: ...

    @abstractmethod
    def list_steps(self, state: StateT) -> Iterable[tuple[str, StateT]]:
        """Returns the description and the successor state of each possible step."""

    @abstractmethod
    def find_violation(self, state: StateT) -> str | None:
        """Returns the property that `state` violates."""

    def is_finished(self, state: StateT) -> bool:
        """Returns whether a run may end in `state`. Only models that check progress override it."""
        return True


class SearchResult(NamedTuple):
    state_count: int
    violation: str | None
    shortest_trace: list[str]


def search_states(model: Model[StateT]) -> SearchResult:
    predecessors: dict[StateT, tuple[str, StateT] | None] = dict.fromkeys(model.list_initial_states())
    queue = deque(predecessors)
    while queue:
        state = queue.popleft()
        violation = model.find_violation(state)
        steps = [] if violation else [step for step in model.list_steps(state) if step[1] != state]
        if violation or not (steps or model.is_finished(state)):
            trace = []
            while step := predecessors[state]:
                description, state = step
                trace.append(description)
            return SearchResult(len(predecessors), violation or DEADLOCK, trace[::-1])
        for description, successor in steps:
            if successor not in predecessors:
                predecessors[successor] = (description, state)
                queue.append(successor)
    return SearchResult(len(predecessors), None, [])


def replace_element(elements: tuple[ElementT, ...], index: int, element: ElementT) -> tuple[ElementT, ...]:
    return (*elements[:index], element, *elements[index + 1 :])
