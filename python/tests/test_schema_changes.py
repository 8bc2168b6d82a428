"""Schema changes and stream filters through the Python client and a stock Flight client."""

import json
from decimal import Decimal

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake


def list_changes(snapshot: foldlake.SnapshotChanges) -> list[dict[str, object]]:
    return list(snapshot.rows.drop_columns(["_snapshot_id", "_commit_index"]).to_pylist())


def test_writers_and_streams_follow_columns_by_field_id(
    client: foldlake.Client, table: foldlake.Table
) -> None:
    earlier_handle = client.open_table(table.name)
    stream = iter(table.read_changes(0))
    table.upsert_rows({"id": [1], "value": ["a"]})
    assert list_changes(next(stream)) == [{"id": 1, "value": "a", "_kind": "+I"}]

    altered_id = table.alter_table(
        foldlake.rename_column("id", "key"),
        foldlake.rename_column("value", "status"),
        foldlake.add_column("value", pa.decimal128(5, 2)),
        options={"max_sorted_runs": "16"},
    )
    table.upsert_rows({"key": [2], "status": ["b"], "value": [Decimal("1.50")]})
    earlier_handle.upsert_rows({"id": [3], "value": ["c"]})

    event = next(stream)
    assert (event.snapshot_id, event.is_schema_change, len(event.rows)) == (altered_id, True, 0)
    changes = (change for snapshot in stream for change in list_changes(snapshot))
    assert next(changes) == {"key": 2, "status": "b", "value": Decimal("1.50"), "_kind": "+I"}
    assert next(changes) == {"key": 3, "status": "c", "value": None, "_kind": "+I"}
    assert earlier_handle.get_row(1) == {"key": 1, "status": "a", "value": None}
    assert table.get_row(1, snapshot_id=altered_id - 1) == {"id": 1, "value": "a"}
    assert table.describe_table()["options"]["max_sorted_runs"] == "16"


@pytest.mark.parametrize(("merge_rule", "expected_note"), [("last_write", None), ("partial_update", "kept")])
def test_only_a_writer_that_knows_an_added_column_can_clear_it(
    client: foldlake.Client, merge_rule: str, expected_note: str | None
) -> None:
    rows = {"id": [1, 2], "value": ["a", "a"]}
    earlier = client.create_table(f"notes_{merge_rule}", rows, "id", options={"merge_rule": merge_rule})
    later = client.open_table(earlier.name)
    later.alter_table(foldlake.add_column("note", pa.string()))
    later.upsert_rows({**rows, "note": ["kept", "kept"]})

    earlier.upsert_rows({"id": [1], "value": ["b"]})
    later.upsert_rows({"id": [2], "value": ["b"]})

    assert later.get_rows([1, 2]).select(["value", "note"]).to_pylist() == [
        {"value": "b", "note": "kept"},
        {"value": "b", "note": expected_note},
    ]


def test_stream_of_a_dropped_column_ends_after_the_change(table: foldlake.Table) -> None:
    stream = iter(table.read_changes(0, columns=["value"]))
    table.alter_table(foldlake.drop_column("value"))

    assert next(stream).is_schema_change
    with pytest.raises(foldlake.SchemaChangedError, match="column=value"):
        next(stream)


def test_stock_client_gets_the_marker_before_the_error(table: foldlake.Table) -> None:
    _, connection = table.pool.get_connection()
    reader = connection.do_get(flight.Ticket(table.encode_request(op="changes", after_snapshot_id=0)))
    table.alter_table(foldlake.add_column("day", pa.date32()))

    marker = json.loads(reader.read_chunk().app_metadata.to_pybytes())
    assert marker == {"end_of_snapshot": 1, "schema_changed": True}
    with pytest.raises(pa.ArrowException, match=r"SCHEMA_CHANGED: .* after_snapshot_id=1"):
        reader.read_chunk()


def test_filter_turns_updates_into_inserts_and_deletes(table: foldlake.Table) -> None:
    for value in ["sent", "late", "lost", "delivered"]:
        end = table.upsert_rows({"id": [1], "value": [value]}).snapshot_id

    stream = table.read_changes(
        0, end, ["id"], filters=[("value", "in", ["late", "lost"])], skip_unchanged_updates=True
    )

    assert [change["_kind"] for snapshot in stream for change in list_changes(snapshot)] == ["+I", "-D"]
