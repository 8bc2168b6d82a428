"""Each model is safe with all its guards, and violates the expected property without any one of them."""

from enum import Enum

import pytest
from protocol_model import (
    batched_put,
    compaction,
    conditions,
    head_batches,
    hedging,
    orphans,
    publication,
    recovery,
    retention,
    rounds,
)
from protocol_model.catalog import MODELS
from protocol_model.search import DEADLOCK, search_states

GUARDS_BY_VIOLATION: dict[str, list[Enum]] = {
    "a manifest names an object that is not durable": [
        batched_put.Guard.REPLY_FOLLOWS_SYNC,
        batched_put.Guard.FULL_SEGMENT_IS_SYNCED,
        batched_put.Guard.REPETITION_CHECKS_EVERY_OBJECT,
        batched_put.Guard.REPETITION_SYNCS_EXISTING_OBJECTS,
        batched_put.Guard.MANIFEST_WAITS_FOR_EVERY_REPLICA,
    ],
    "a key has two live rows": [
        rounds.Guard.RESULT_IS_BASED_ON_CHOSEN_RESULT,
        rounds.Guard.BASE_CHECK_WAITS_FOR_PREDECESSOR,
        rounds.Guard.CHOICE_IS_FINAL,
        rounds.Guard.VERSION_DIFFERS_BETWEEN_WORKERS,
    ],
    "a snapshot has the rows of another commit": [rounds.Guard.RESULT_NAMES_ITS_ATTEMPT],
    "a writer's sequences are not consecutive": [rounds.Guard.FAILURE_DISCARDS_SUCCESSORS],
    "an unpublished commit is acknowledged as a duplicate": [
        rounds.Guard.FAILURE_REVERTS_WRITER_HISTORY,
        rounds.Guard.DUPLICATE_WAITS_FOR_PUBLICATION,
    ],
    "an unused sequence is refused as a conflict": [rounds.Guard.CONFLICT_WAITS_FOR_PUBLICATION],
    "a lookup differs from the head": [
        rounds.Guard.LOOKUP_IGNORES_LATER_SNAPSHOTS,
        rounds.Guard.LOOKUP_COMPARES_VERSIONS,
        publication.Guard.LOOKUP_READS_HEAD,
    ],
    "a refused commit is published": [
        rounds.Guard.HEAD_UPDATES_ARE_SERIAL,
        rounds.Guard.SENT_ROUND_CANNOT_FAIL,
        rounds.Guard.HEAD_UPDATE_CHECKS_TERM,
        rounds.Guard.FAILOVER_RAISES_TERM_FIRST,
        recovery.Guard.ROUND_WITH_MANIFEST_IS_NOT_REFUSED,
    ],
    "a change is delivered twice": [hedging.Guard.FILE_IS_ACCEPTED_WHOLE],
    "a result marks rows in a rejected file": [hedging.Guard.EVERY_BUCKET_HAS_CHOSEN_BASE],
    DEADLOCK: [hedging.Guard.REJECTION_REPEATS_UNCOVERED_BUCKETS, publication.Guard.SILENCE_READS_HEAD],
    "a snapshot names a deleted object": [
        orphans.Guard.HEAD_UPDATE_CHECKS_FLOOR,
        orphans.Guard.EPOCH_COVERS_PREPARED_FILES,
        orphans.Guard.EPOCH_COVERS_FLUSH_OUTPUT,
        orphans.Guard.FLOOR_RISES_BEFORE_LIVE_SET_IS_READ,
        orphans.Guard.COLLECTOR_KEEPS_ITS_OWN_FLOOR,
    ],
    "the recovered head lacks an object": [
        recovery.Guard.MANIFEST_WAITS_FOR_PUBLISHED_PARENT,
        recovery.Guard.RECOVERY_CHECKS_OBJECTS,
    ],
    "a published commit is lost": [recovery.Guard.RECOVERY_TAKES_LAST_ATTEMPT],
    "snapshot ids are not consecutive": [
        head_batches.Guard.UPDATE_CHECKS_HEAD,
        head_batches.Guard.CONDITIONS_SEE_EARLIER_UPDATES_OF_BATCH,
    ],
    "a committer gets the wrong outcome": [
        head_batches.Guard.FAILURE_AFFECTS_ONE_UPDATE,
        head_batches.Guard.EACH_UPDATE_HAS_OWN_OUTCOME,
        head_batches.Guard.REPETITION_IS_RECOGNIZED_FIRST,
        head_batches.Guard.REPETITION_IS_IDENTIFIED_BY_MANIFEST,
        head_batches.Guard.FENCED_UPDATE_IS_UNKNOWN,
    ],
    "a stream differs from the published changelog": [
        publication.Guard.PUSH_FOLLOWS_HEAD_UPDATE,
        publication.Guard.GAP_LOADS_MANIFEST,
        publication.Guard.OLD_PUSH_IS_IGNORED,
        publication.Guard.BUFFERS_ARE_KEYED_BY_OBJECT_ID,
    ],
    "a scan differs from the commits": [
        compaction.Guard.FILE_HOLDS_TOMBSTONE_WITHOUT_CHANGE,
        compaction.Guard.FLUSH_EXCLUDES_UNPUBLISHED_ROWS,
        compaction.Guard.INPUTS_ARE_READ_WITH_ALL_POSITIONS,
        compaction.Guard.VERSIONED_TOMBSTONE_STAYS,
        compaction.Guard.COPIED_TOMBSTONE_IS_MARKED,
        compaction.Guard.INPUTS_ARE_LIVE,
        compaction.Guard.POSITIONS_ARE_TRANSLATED,
        compaction.Guard.TRANSLATION_COVERS_SAME_SNAPSHOT,
        compaction.Guard.OUTPUT_CARRIES_POSITIONS,
        compaction.Guard.EMPTY_OUTPUT_STAYS,
    ],
    "a search by key differs from the commits": [
        compaction.Guard.TOMBSTONE_STAYS_ABOVE_OLDER_ROW,
        compaction.Guard.OUTPUT_KEEPS_RUN_ORDER,
    ],
    "a readable snapshot lacks a file": [
        retention.Guard.SNAPSHOTS_HOLD_UNFLUSHED_FILES,
        retention.Guard.TAGS_HOLD_UNFLUSHED_FILES,
        retention.Guard.PIN_HOLDS_SNAPSHOT_FLOOR,
        retention.Guard.EXPIRED_SNAPSHOT_IS_REFUSED,
        retention.Guard.FLOORS_RISE_BEFORE_DELETION,
    ],
    "the retained changelog lacks a file": [
        retention.Guard.CHANGELOG_HOLDS_FLUSHED_FILES,
        retention.Guard.CONSUMER_HOLDS_CHANGELOG_FLOOR,
    ],
    "a conditional commit has the wrong outcome": [
        conditions.Guard.EVERY_OWNER_VOTES,
        conditions.Guard.VOTE_WAITS_FOR_EARLIER_ROUNDS,
        conditions.Guard.CONDITIONAL_COMMITS_COME_FIRST,
        conditions.Guard.SHARED_KEY_DEFERS_LATER_COMMIT,
    ],
    "a conflicting commit is applied later": [conditions.Guard.CONFLICT_IS_RECORDED],
    "a commit gets the outcome of another base": [conditions.Guard.REPETITION_COMPARES_BASE],
}


@pytest.mark.parametrize("model_name", MODELS)
def test_no_reachable_state_violates_a_property(model_name: str) -> None:
    result = search_states(MODELS[model_name]())
    assert result.violation is None, "\n".join(result.shortest_trace)


@pytest.mark.parametrize(
    ("model_name", "guard"), [(name, guard) for name, model in MODELS.items() for guard in model.guard_type]
)
def test_removal_of_a_guard_is_caught(model_name: str, guard: Enum) -> None:
    result = search_states(MODELS[model_name](guard))
    assert result.violation is not None
    assert guard in GUARDS_BY_VIOLATION[result.violation], "\n".join(result.shortest_trace)
