"""Overlapping rounds on one key, with an owner, a standby, failed rounds and a committer failover.

Every commit updates the key. A result writes the new row to its own file, and marks the row in the file of
its base as deleted. Results and head updates can be delayed indefinitely.
"""

from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

from .search import Model, replace_element

MAX_ATTEMPT_COUNT = 3
WORKER_COUNT = 2


class Guard(Enum):
    RESULT_IS_BASED_ON_CHOSEN_RESULT = auto()
    BASE_CHECK_WAITS_FOR_PREDECESSOR = auto()
    CHOICE_IS_FINAL = auto()
    VERSION_DIFFERS_BETWEEN_WORKERS = auto()
    RESULT_NAMES_ITS_ATTEMPT = auto()
    FAILURE_DISCARDS_SUCCESSORS = auto()
    FAILURE_REVERTS_WRITER_HISTORY = auto()
    DUPLICATE_WAITS_FOR_PUBLICATION = auto()
    CONFLICT_WAITS_FOR_PUBLICATION = auto()
    LOOKUP_IGNORES_LATER_SNAPSHOTS = auto()
    LOOKUP_COMPARES_VERSIONS = auto()
    HEAD_UPDATES_ARE_SERIAL = auto()
    SENT_ROUND_CANNOT_FAIL = auto()
    HEAD_UPDATE_CHECKS_TERM = auto()
    FAILOVER_RAISES_TERM_FIRST = auto()


class Commit(NamedTuple):
    sequence: int
    value: str


COMMITS = (Commit(1, "a"), Commit(1, "x"), Commit(2, "b"), Commit(3, "c"))
FileId = tuple[int, int]
INITIAL_FILE = (0, 0)


class Result(NamedTuple):
    attempt: int
    worker: int
    snapshot_id: int
    value: str
    base_file: FileId

    def get_file(self) -> FileId:
        return (self.attempt, self.worker)


class Round(NamedTuple):
    attempt: int
    term: int
    snapshot_id: int
    commit: Commit
    chosen: Result | None = None
    is_sent: bool = False


class State(NamedTuple):
    published: tuple[Round, ...] = ()
    coordinator_term: int = 0
    committer_term: int = 0
    attempt_count: int = 0
    committer_file: FileId = INITIAL_FILE
    committer_snapshot_id: int = 0
    writer_history: tuple[Commit, ...] = ()
    rounds: tuple[Round, ...] = ()
    worker_caches: tuple[Result | None, ...] = (None,) * WORKER_COUNT
    results: frozenset[Result] = frozenset()
    head_updates: frozenset[Round] = frozenset()
    refused_attempts: frozenset[int] = frozenset()


Steps = Iterator[tuple[str, State]]


def get_base_file(state: State, round_index: int) -> FileId | None:
    """Returns None while no result has been chosen for the preceding round."""
    if round_index == 0:
        return state.committer_file
    chosen = state.rounds[round_index - 1].chosen
    return chosen.get_file() if chosen else None


class RoundsModel(Model[State]):
    guard_type = Guard

    def list_initial_states(self) -> list[State]:
        return [State()]

    def list_steps(self, state: State) -> Steps:
        yield from self.start_round(state)
        for index in range(len(state.rounds)):
            yield from self.prepare_round(state, index)
            yield from self.choose_result(state, index)
            yield from self.finish_round(state, index)
        yield from self.apply_head_update(state)
        yield from self.replace_committer(state)

    def is_same_version(self, left: FileId, right: FileId) -> bool:
        return left == right if Guard.VERSION_DIFFERS_BETWEEN_WORKERS in self.guards else left[0] == right[0]

    def start_round(self, state: State) -> Steps:
        attempt = state.attempt_count + 1
        snapshot_id = state.committer_snapshot_id + len(state.rounds) + 1
        for commit in COMMITS:
            if attempt <= MAX_ATTEMPT_COUNT and commit.sequence == len(state.writer_history) + 1:
                successor = state._replace(
                    attempt_count=attempt,
                    writer_history=(*state.writer_history, commit),
                    rounds=(*state.rounds, Round(attempt, state.committer_term, snapshot_id, commit)),
                )
                yield f"start {attempt=} {snapshot_id=} {commit}", successor

    def prepare_round(self, state: State, index: int) -> Steps:
        current = state.rounds[index]
        prepared_files = {result.get_file() for result in state.results}
        for worker, cached in enumerate(state.worker_caches):
            if (current.attempt, worker) in prepared_files:
                continue
            # A worker loads the chosen base, or continues from its own result without waiting.
            base_files = [get_base_file(state, index)]
            if cached and cached.snapshot_id == current.snapshot_id - 1:
                base_files.append(cached.get_file())
            for base_file in filter(None, base_files):
                result = Result(current.attempt, worker, current.snapshot_id, current.commit.value, base_file)
                caches = replace_element(state.worker_caches, worker, result)
                yield (
                    f"prepare {result}",
                    state._replace(worker_caches=caches, results=state.results | {result}),
                )

    def choose_result(self, state: State, index: int) -> Steps:
        current, base_file = state.rounds[index], get_base_file(state, index)
        if current.is_sent or (current.chosen and Guard.CHOICE_IS_FINAL in self.guards):
            return
        if base_file is None and Guard.BASE_CHECK_WAITS_FOR_PREDECESSOR in self.guards:
            return
        for result in sorted(state.results):
            has_base = base_file is None or self.is_same_version(result.base_file, base_file)
            if (
                result.snapshot_id == current.snapshot_id
                and (result.attempt == current.attempt or Guard.RESULT_NAMES_ITS_ATTEMPT not in self.guards)
                and (has_base or Guard.RESULT_IS_BASED_ON_CHOSEN_RESULT not in self.guards)
            ):
                rounds = replace_element(state.rounds, index, current._replace(chosen=result))
                yield (
                    f"choose file={result.get_file()} for attempt={current.attempt}",
                    state._replace(rounds=rounds),
                )

    def finish_round(self, state: State, index: int) -> Steps:
        current = state.rounds[index]
        attempt = current.attempt
        if (
            current.chosen
            and not current.is_sent
            and (index == 0 or Guard.HEAD_UPDATES_ARE_SERIAL not in self.guards)
        ):
            sent = current._replace(is_sent=True)
            rounds = replace_element(state.rounds, index, sent)
            yield f"send {attempt=}", state._replace(rounds=rounds, head_updates=state.head_updates | {sent})
        if current.chosen and index == 0 and current in state.published:
            successor = state._replace(
                rounds=state.rounds[1:],
                committer_file=current.chosen.get_file(),
                committer_snapshot_id=current.snapshot_id,
            )
            yield f"acknowledge {attempt=}", successor
        is_undecided = current in state.head_updates and Guard.SENT_ROUND_CANNOT_FAIL in self.guards
        if current not in state.published and not is_undecided:
            yield f"fail {attempt=}", self.discard_rounds(state, index)

    def discard_rounds(self, state: State, index: int) -> State:
        kept, discarded = state.rounds[:index], state.rounds[index:]
        if Guard.FAILURE_DISCARDS_SUCCESSORS not in self.guards:
            kept += tuple(later._replace(snapshot_id=later.snapshot_id - 1) for later in discarded[1:])
            discarded = discarded[:1]
        reverted = {item.commit for item in discarded if Guard.FAILURE_REVERTS_WRITER_HISTORY in self.guards}
        return state._replace(
            rounds=kept,
            writer_history=tuple(commit for commit in state.writer_history if commit not in reverted),
            refused_attempts=state.refused_attempts | {item.attempt for item in discarded if item.is_sent},
        )

    def apply_head_update(self, state: State) -> Steps:
        for update in sorted(state.head_updates):
            successor = state._replace(head_updates=state.head_updates - {update})
            # The orphan floor can refuse any update.
            yield f"refuse attempt={update.attempt}", successor
            has_term = (
                update.term == state.coordinator_term or Guard.HEAD_UPDATE_CHECKS_TERM not in self.guards
            )
            if has_term and update.snapshot_id == len(state.published) + 1:
                yield (
                    f"publish attempt={update.attempt}",
                    successor._replace(published=(*state.published, update)),
                )

    def replace_committer(self, state: State) -> Steps:
        """The new committer treats every earlier commit that is not in the head as never committed."""
        yield "raise the term", state._replace(coordinator_term=1)
        may_read_head = state.coordinator_term == 1 or Guard.FAILOVER_RAISES_TERM_FIRST not in self.guards
        if state.committer_term == 0 and may_read_head:
            successor = state._replace(
                committer_term=1,
                committer_file=get_head_file(state),
                committer_snapshot_id=len(state.published),
                writer_history=tuple(item.commit for item in state.published),
                rounds=(),
                refused_attempts=state.refused_attempts | {update.attempt for update in state.head_updates},
            )
            yield "read the head in a new committer", successor

    def find_violation(self, state: State) -> str | None:
        return find_history_violation(state) or self.find_wrong_answer(state)

    def find_wrong_answer(self, state: State) -> str | None:
        """Checks the answers that a lookup or a repeated commit would get in `state`."""
        head_file, head_id = get_head_file(state), len(state.published)
        for cached in filter(None, state.worker_caches):
            uses_cache = (
                self.is_same_version(cached.get_file(), head_file)
                or (cached.snapshot_id == head_id and Guard.LOOKUP_COMPARES_VERSIONS not in self.guards)
                or (cached.snapshot_id > head_id and Guard.LOOKUP_IGNORES_LATER_SNAPSHOTS not in self.guards)
            )
            if uses_cache and not (state.published and state.published[-1].commit.value == cached.value):
                return "a lookup differs from the head"
        published_commits = {item.commit for item in state.published}
        for commit in state.writer_history:
            is_in_flight = any(item.commit == commit for item in state.rounds)
            answers_duplicate = not is_in_flight or Guard.DUPLICATE_WAITS_FOR_PUBLICATION not in self.guards
            answers_conflict = not is_in_flight or Guard.CONFLICT_WAITS_FOR_PUBLICATION not in self.guards
            if answers_duplicate and commit not in published_commits:
                return "an unpublished commit is acknowledged as a duplicate"
            if answers_conflict and commit.sequence > head_id:
                return "an unused sequence is refused as a conflict"
        return None


def get_head_file(state: State) -> FileId:
    chosen = state.published[-1].chosen if state.published else None
    return chosen.get_file() if chosen else INITIAL_FILE


def find_history_violation(state: State) -> str | None:
    live_files = {INITIAL_FILE}
    for sequence, snapshot in enumerate(state.published, 1):
        assert snapshot.chosen
        live_files = (live_files - {snapshot.chosen.base_file}) | {snapshot.chosen.get_file()}
        if snapshot.attempt in state.refused_attempts:
            return "a refused commit is published"
        if snapshot.commit.sequence != sequence:
            return "a writer's sequences are not consecutive"
        if snapshot.chosen.value != snapshot.commit.value:
            return "a snapshot has the rows of another commit"
        if len(live_files) > 1:
            return "a key has two live rows"
    return None
