"""Raft entries with the head updates of two tables.

An update that was sent can appear in any later batch, any number of times, and every reply can be lost.
Table 0 can get a new committer, and the orphan floor of table 1 can pass its update.
"""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import product
from typing import Literal, NamedTuple

from .search import Model, replace_element


class Guard(Enum):
    UPDATE_CHECKS_HEAD = auto()
    CONDITIONS_SEE_EARLIER_UPDATES_OF_BATCH = auto()
    FAILURE_AFFECTS_ONE_UPDATE = auto()
    EACH_UPDATE_HAS_OWN_OUTCOME = auto()
    REPETITION_IS_RECOGNIZED_FIRST = auto()
    REPETITION_IS_IDENTIFIED_BY_MANIFEST = auto()
    FENCED_UPDATE_IS_UNKNOWN = auto()


class Update(NamedTuple):
    table_index: int
    term: int
    snapshot_id: int


class Table(NamedTuple):
    term: int = 0
    is_floor_raised: bool = False
    published: tuple[Update, ...] = ()


Outcome = Literal["published", "refused", "unknown"]
UPDATES = (Update(0, 0, 1), Update(0, 1, 1), Update(0, 1, 2), Update(1, 0, 1))


class State(NamedTuple):
    tables: tuple[Table, ...] = (Table(), Table())
    sent: frozenset[Update] = frozenset()
    answers: frozenset[tuple[Update, Outcome]] = frozenset()


class HeadBatchesModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Iterator[tuple[str, State]]:
        first, second = state.tables
        yield "raise the term", state._replace(tables=(first._replace(term=1), second))
        yield "raise the floor", state._replace(tables=(first, second._replace(is_floor_raised=True)))
        unanswered = state.sent - {update for update, _ in state.answers}
        for update in UPDATES:
            table = state.tables[update.table_index]
            is_waiting = any(
                (item.table_index, item.term) == (update.table_index, update.term) for item in unanswered
            )
            if (update.term, update.snapshot_id) == (table.term, len(table.published) + 1) and not is_waiting:
                yield f"send {update}", state._replace(sent=state.sent | {update})
        for batch in (*product(sorted(state.sent)), *product(sorted(state.sent), repeat=2)):
            tables, outcomes = self.apply_batch(state.tables, batch)
            yield f"apply {batch} and lose the reply", state._replace(tables=tables)
            answers = {update: outcomes[batch.index(update)] for update in unanswered.intersection(batch)}
            if answers:
                yield (
                    f"apply {batch}",
                    state._replace(tables=tables, answers=state.answers.union(answers.items())),
                )

    def apply_batch(
        self, initial: tuple[Table, ...], batch: tuple[Update, ...]
    ) -> tuple[tuple[Table, ...], list[Outcome]]:
        tables = initial
        outcomes: list[Outcome] = []
        for update in batch:
            index = update.table_index
            visible = tables if Guard.CONDITIONS_SEE_EARLIER_UPDATES_OF_BATCH in self.guards else initial
            outcome = self.check_update(visible[index], update)
            if outcome is None:
                tables = replace_element(
                    tables, index, tables[index]._replace(published=(*tables[index].published, update))
                )
            outcomes.append(outcome or "published")
        if "refused" in outcomes and Guard.FAILURE_AFFECTS_ONE_UPDATE not in self.guards:
            return initial, ["refused" for _ in batch]
        if Guard.EACH_UPDATE_HAS_OWN_OUTCOME not in self.guards:
            return tables, [outcomes[0] for _ in batch]
        return tables, outcomes

    def check_update(self, table: Table, update: Update) -> Outcome | None:
        """Returns None if the update is to be applied."""
        is_repetition = table.published[-1:] == (update,)
        if Guard.REPETITION_IS_IDENTIFIED_BY_MANIFEST not in self.guards:
            is_repetition = len(table.published) == update.snapshot_id
        if is_repetition and Guard.REPETITION_IS_RECOGNIZED_FIRST in self.guards:
            return "published"
        if update.term != table.term:
            return "unknown" if Guard.FENCED_UPDATE_IS_UNKNOWN in self.guards else "refused"
        if table.is_floor_raised:
            return "refused"
        if is_repetition:
            return "published"
        if update.snapshot_id != len(table.published) + 1 and Guard.UPDATE_CHECKS_HEAD in self.guards:
            return "refused"
        return None

    def find_violation(self, state: State) -> str | None:
        for table in state.tables:
            if any(update.snapshot_id != expected for expected, update in enumerate(table.published, 1)):
                return "snapshot ids are not consecutive"
        for update, outcome in state.answers:
            is_published = update in state.tables[update.table_index].published
            if outcome == ("refused" if is_published else "published"):
                return "a committer gets the wrong outcome"
        return None
