"""Conditional commits on two keys, each with an owner of its own, beside two unconditional commits.

Two rounds can be in flight, and can fail. Every request can arrive again at any time. The unconditional
commits change a row and change it back, and two requests differ only in their base.
"""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import permutations
from typing import Literal, NamedTuple

from .search import Model


class Guard(Enum):
    EVERY_OWNER_VOTES = auto()
    VOTE_WAITS_FOR_EARLIER_ROUNDS = auto()
    CONDITIONAL_COMMITS_COME_FIRST = auto()
    SHARED_KEY_DEFERS_LATER_COMMIT = auto()
    CONFLICT_IS_RECORDED = auto()
    REPETITION_COMPARES_BASE = auto()


class Commit(NamedTuple):
    writer_id: str
    keys: tuple[int, ...]
    value: int
    base_snapshot_id: int | None


class Entry(NamedTuple):
    commit: Commit
    is_applied: bool


Rows = tuple[int, ...]
Group = tuple[Entry, ...]
Outcome = Literal["applied", "conflict", "reused"]
COMMITS = (
    Commit("a", (0, 1), 1, 0),
    Commit("a", (0, 1), 1, 1),
    Commit("b", (1,), 2, 0),
    Commit("c", (1,), 3, None),
    Commit("d", (1,), 0, None),
)


class State(NamedTuple):
    published: tuple[Group, ...] = ()
    in_flight: tuple[Group, ...] = ()
    last_answer: tuple[Commit, Outcome] | None = None


def list_entries(groups: tuple[Group, ...]) -> list[Entry]:
    return [entry for group in groups for entry in group]


def fold_entries(entries: list[Entry]) -> Rows:
    rows = [0, 0]
    for commit, is_applied in entries:
        for key in commit.keys if is_applied else ():
            rows[key] = commit.value
    return tuple(rows)


def list_changed_keys(state: State, commit: Commit, rows: Rows) -> list[int]:
    if commit.base_snapshot_id is None:
        return []
    base_rows = fold_entries(list_entries(state.published[: commit.base_snapshot_id]))
    return [key for key in commit.keys if rows[key] != base_rows[key]]


class ConditionsModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        if state.last_answer is not None:
            return  # An answer changes nothing else, so the preceding state has the same steps.
        if state.in_flight:
            yield "discard the rounds", state._replace(in_flight=())
            yield "publish a round", State((*state.published, state.in_flight[0]), state.in_flight[1:])
        history = {
            entry.commit.writer_id: entry
            for entry in list_entries(state.published)
            if entry.is_applied or Guard.CONFLICT_IS_RECORDED in self.guards
        }
        busy_writers = {entry.commit.writer_id for entry in list_entries(state.in_flight)}
        candidates = []
        for commit in COMMITS:
            if commit.writer_id in history:
                outcome = self.answer_repetition(commit, history[commit.writer_id])
                yield f"repeat {commit}", state._replace(last_answer=(commit, outcome))
            elif commit.writer_id not in busy_writers and (commit.base_snapshot_id or 0) <= len(
                state.published
            ):
                candidates.append(commit)
        if len(state.in_flight) < 2:
            for commits in (*permutations(candidates, 1), *permutations(candidates, 2)):
                if self.can_close_group(state, commits):
                    group = self.vote_on_group(state, commits)
                    yield f"close {group}", state._replace(in_flight=(*state.in_flight, group))

    def answer_repetition(self, commit: Commit, original: Entry) -> Outcome:
        if commit != original.commit and Guard.REPETITION_COMPARES_BASE in self.guards:
            return "reused"
        return "applied" if original.is_applied else "conflict"

    def can_close_group(self, state: State, commits: tuple[Commit, ...]) -> bool:
        is_conditional = any(commit.base_snapshot_id is not None for commit in commits)
        if is_conditional and state.in_flight and Guard.VOTE_WAITS_FOR_EARLIER_ROUNDS in self.guards:
            return False
        return len({commit.writer_id for commit in commits}) == len(commits)

    def vote_on_group(self, state: State, commits: tuple[Commit, ...]) -> Group:
        if Guard.CONDITIONAL_COMMITS_COME_FIRST in self.guards:
            commits = tuple(sorted(commits, key=lambda commit: commit.base_snapshot_id is None))
        head_rows = fold_entries(list_entries(state.published))
        entries = []
        written_keys: set[int] = set()
        for commit in commits:
            changed_keys = list_changed_keys(state, commit, head_rows)
            if Guard.EVERY_OWNER_VOTES not in self.guards:
                changed_keys = [key for key in changed_keys if key == commit.keys[0]]
            if commit.base_snapshot_id is not None:
                if (
                    written_keys.intersection(commit.keys)
                    and Guard.SHARED_KEY_DEFERS_LATER_COMMIT in self.guards
                ):
                    continue
                written_keys.update(() if changed_keys else commit.keys)
            entries.append(Entry(commit, not changed_keys))
        return tuple(entries)

    def find_violation(self, state: State) -> str | None:
        entries = list_entries(state.published)
        for index, (commit, is_applied) in enumerate(entries):
            if is_applied == bool(list_changed_keys(state, commit, fold_entries(entries[:index]))):
                return "a conditional commit has the wrong outcome"
            if is_applied and Entry(commit, False) in entries:
                return "a conflicting commit is applied later"
        if state.last_answer is not None:
            commit, outcome = state.last_answer
            if outcome != "reused" and Entry(commit, outcome == "applied") not in entries:
                return "a commit gets the outcome of another base"
        return None
