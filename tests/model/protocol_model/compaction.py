"""Flushes and merges of one bucket, beside commits, under last write and with a version column.

Each snapshot adds an unflushed changelog file, which is read like a run. A compaction replaces adjacent
files and runs. It is a flush if it ends at the youngest file, and can then take its rows from the memtable.
"""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import combinations
from typing import NamedTuple

from .search import Model, replace_element

MAX_COMMIT_COUNT = 3
MAX_COMPACTION_COUNT = 2
KEY_COUNT = 2


class Guard(Enum):
    FILE_HOLDS_TOMBSTONE_WITHOUT_CHANGE = auto()
    FLUSH_EXCLUDES_UNPUBLISHED_ROWS = auto()
    INPUTS_ARE_READ_WITH_ALL_POSITIONS = auto()
    TOMBSTONE_STAYS_ABOVE_OLDER_ROW = auto()
    VERSIONED_TOMBSTONE_STAYS = auto()
    COPIED_TOMBSTONE_IS_MARKED = auto()
    INPUTS_ARE_LIVE = auto()
    POSITIONS_ARE_TRANSLATED = auto()
    TRANSLATION_COVERS_SAME_SNAPSHOT = auto()
    OUTPUT_CARRIES_POSITIONS = auto()
    EMPTY_OUTPUT_STAYS = auto()
    OUTPUT_KEEPS_RUN_ORDER = auto()


class Row(NamedTuple):
    """A row with the value None is a tombstone."""

    key: int
    version: int
    value: int | None


Positions = frozenset[tuple[str, int]]


class Run(NamedTuple):
    name: str
    rows: frozenset[Row]
    positions: Positions


Runs = tuple[Run, ...]


class Compaction(NamedTuple):
    input_names: tuple[str, ...]
    output: Run
    sources: Positions


class State(NamedTuple):
    is_versioned: bool
    runs: Runs = ()
    expected_rows: tuple[Row | None, ...] = (None,) * KEY_COUNT
    commit_count: int = 0
    compaction_count: int = 0
    compactions: frozenset[Compaction] = frozenset()


def list_positions(runs: Runs) -> Positions:
    return frozenset(position for run in runs for position in run.positions)


def find_newest_rows(runs: Runs) -> dict[int, tuple[str, Row]]:
    return {row.key: (run.name, row) for run in runs for row in run.rows}


def is_outdated(row: Row, stored: Row | None) -> bool:
    return stored is not None and row.version < stored.version


def list_writes(state: State) -> list[Row]:
    if state.commit_count == MAX_COMMIT_COUNT:
        return []
    values = (state.commit_count, None)
    if state.is_versioned:
        return [Row(0, version, value) for version in (1, 2) for value in values]
    return [Row(key, 0, value) for key in range(KEY_COUNT) for value in values]


class CompactionModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State(is_versioned=False), State(is_versioned=True)]

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        snapshots = [(f"commit {row}", self.commit_row(state, row)) for row in list_writes(state)]
        yield from snapshots
        for compaction in state.compactions:
            for description, committed in [("commit nothing", state), *snapshots]:
                runs = self.install_output(state.runs, committed.runs, compaction)
                successor = committed._replace(runs=runs, compactions=state.compactions - {compaction})
                yield f"{description} and install {compaction.output.name}", successor
        if state.compaction_count < MAX_COMPACTION_COUNT:
            for start, end in combinations(range(len(state.runs) + 1), 2):
                compaction = self.merge_runs(state, start, end)
                successor = state._replace(
                    compaction_count=state.compaction_count + 1, compactions=state.compactions | {compaction}
                )
                yield f"merge {compaction.input_names} into {compaction.output.name}", successor

    def commit_row(self, state: State, row: Row) -> State:
        name = f"file{state.commit_count}"
        state = state._replace(commit_count=state.commit_count + 1)
        if not is_outdated(row, state.expected_rows[row.key]):
            state = state._replace(expected_rows=replace_element(state.expected_rows, row.key, row))
        source, stored = find_newest_rows(state.runs).get(row.key, ("", None))
        has_old_row = stored is not None and stored.value is not None
        emits_change = has_old_row or row.value is not None
        stores_version = state.is_versioned and Guard.FILE_HOLDS_TOMBSTONE_WITHOUT_CHANGE in self.guards
        if is_outdated(row, stored) or not (emits_change or stores_version):
            return state
        positions = {(source, row.key)} if has_old_row else set()
        if row.value is None:
            positions.add((name, row.key))
        return state._replace(runs=(*state.runs, Run(name, frozenset({row}), frozenset(positions))))

    def merge_runs(self, state: State, start: int, end: int) -> Compaction:
        name, inputs = f"run{state.compaction_count}", state.runs[start:end]
        deleted = list_positions(
            state.runs if Guard.INPUTS_ARE_READ_WITH_ALL_POSITIONS in self.guards else inputs
        )
        read_runs = inputs
        if end == len(state.runs) and Guard.FLUSH_EXCLUDES_UNPUBLISHED_ROWS not in self.guards:
            read_runs = self.commit_row(state, Row(0, 2 * state.is_versioned, -1)).runs[start:]
        older_rows = find_newest_rows(state.runs[:start])
        copied = []
        for source, row in find_newest_rows(read_runs).values():
            hides_row = row.key in older_rows and Guard.TOMBSTONE_STAYS_ABOVE_OLDER_ROW in self.guards
            holds_version = state.is_versioned and Guard.VERSIONED_TOMBSTONE_STAYS in self.guards
            if (hides_row or holds_version) if row.value is None else (source, row.key) not in deleted:
                copied.append((source, row))
        positions = list_positions(inputs if Guard.OUTPUT_CARRIES_POSITIONS in self.guards else ())
        if Guard.COPIED_TOMBSTONE_IS_MARKED in self.guards:
            positions |= {(name, row.key) for _, row in copied if row.value is None}
        # Only positions that are marked after this point are translated at the installation.
        sources = frozenset((source, row.key) for source, row in copied) - list_positions(state.runs)
        return Compaction(
            tuple(run.name for run in inputs),
            Run(name, frozenset(row for _, row in copied), positions),
            sources,
        )

    def install_output(self, previous_runs: Runs, runs: Runs, compaction: Compaction) -> Runs:
        indexes = [index for index, run in enumerate(runs) if run.name in compaction.input_names]
        if len(indexes) < len(compaction.input_names) and Guard.INPUTS_ARE_LIVE in self.guards:
            return runs
        output = compaction.output
        if Guard.POSITIONS_ARE_TRANSLATED in self.guards:
            marked = list_positions(
                runs if Guard.TRANSLATION_COVERS_SAME_SNAPSHOT in self.guards else previous_runs
            )
            output = output._replace(
                positions=output.positions | {(output.name, key) for _, key in compaction.sources & marked}
            )
        remaining = [run for run in runs if run.name not in compaction.input_names]
        if output.rows or Guard.EMPTY_OUTPUT_STAYS in self.guards:
            keeps_order = indexes and Guard.OUTPUT_KEEPS_RUN_ORDER in self.guards
            remaining.insert(indexes[0] if keeps_order else len(remaining), output)
        return tuple(remaining)

    def find_violation(self, state: State) -> str | None:
        expected = {row for row in state.expected_rows if row and row.value is not None}
        deleted = list_positions(state.runs)
        scanned = [row for run in state.runs for row in run.rows if (run.name, row.key) not in deleted]
        if len(scanned) != len(expected) or set(scanned) != expected:
            return "a scan differs from the commits"
        if {row for _, row in find_newest_rows(state.runs).values() if row.value is not None} != expected:
            return "a search by key differs from the commits"
        return None
