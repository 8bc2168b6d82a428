"""Values inside lists, structs and maps are imported by the rules of columns."""

import datetime
import json
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from test_types import create_table

PLACEHOLDER = "__debezium_unavailable_value"
AMOUNT_TYPE = pa.decimal128(10, 3)


def write_lines(path, *values):
    path.write_text("".join(json.dumps(value) + "\n" for value in values))
    return path


def test_takes_unchanged_toast_lists_and_maps_from_the_table(client, run_command, tmp_path):
    columns = {"id": pa.int32(), "points": pa.list_(pa.string()), "labels": pa.map_(pa.string(), pa.string())}
    table = create_table(client, pa.schema({**columns, "revision": pa.int32()}))
    row = {"id": 1, "points": ["53.3,-6.2", "null", ""], "labels": [("k" * 60_000, "red")], "revision": 1}
    table.upsert_rows([row])
    update = {"id": 1, "points": [PLACEHOLDER], "labels": {PLACEHOLDER: PLACEHOLDER}, "revision": 2}
    path = write_lines(tmp_path / "events", {"op": "u", "after": update})

    assert run_command("import", table.name, path, "--format=debezium-json").stderr == ""

    assert table.get_row(1) == {**row, "revision": 2}


def test_decodes_nested_debezium_values_with_and_without_a_schema(client, run_command, tmp_path):
    charge_type = pa.struct({"net": AMOUNT_TYPE, "days": pa.map_(pa.int32(), pa.date32())})
    table = create_table(client, pa.schema({"id": pa.int32(), "charges": pa.list_(charge_type)}))
    parts = [
        {"field": "net", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}},
        {"field": "days", "keys": {"type": "int32"}, "values": {"name": "io.debezium.time.Date"}},
    ]
    fields = [{"field": "id", "type": "int32"}, {"field": "charges", "items": {"fields": parts}}]
    events = [
        {"op": "c", "after": {"id": key, "charges": [{"net": "1234", "days": [[7, 1]]}]}} for key in (1, 2)
    ]
    envelope = {"schema": {"fields": [{"field": "after", "fields": fields}]}, "payload": events[0]}
    path = write_lines(tmp_path / "events", envelope, events[1])

    assert "--decimal-mode" in run_command("import", table.name, path, "--format=debezium-json").stderr
    result = run_command("import", table.name, path, "--format=debezium-json", "--decimal-mode=precise")

    assert result.stderr == ""
    assert table.get_rows([1, 2])["charges"].to_pylist() == [
        [{"net": Decimal(net), "days": [(7, datetime.date(1970, 1, 2))]}]
        for net in ("-26588.24", "-2658.824")
    ]


def test_applies_the_decimal_mark_to_nested_strings(client, run_command, tmp_path):
    table = create_table(client, pa.schema({"id": pa.int32(), "weights": pa.list_(AMOUNT_TYPE)}))
    path = write_lines(tmp_path / "rows.jsonl", {"id": 1, "weights": ["1,250", 2.125]})

    assert "give --decimal-mark" in run_command("import", table.name, path).stderr
    assert run_command("import", table.name, path, "--decimal-mark=comma").stderr == ""

    assert table.get_row(1)["weights"] == [Decimal("1.25"), Decimal("2.125")]


def test_bounds_the_commits_of_dictionary_encoded_lists(client, run_command, tmp_path):
    row_count, list_length = 300, 20_000
    offsets = np.arange(row_count + 1, dtype=np.int32) * list_length
    readings = pa.ListArray.from_arrays(offsets, np.ones(row_count * list_length))
    rows = pa.table({"id": range(row_count), "readings": readings})
    pyarrow.parquet.write_table(rows, tmp_path / "rows.parquet")
    table = create_table(client, rows.schema)

    assert run_command("import", table.name, "rows.parquet").stderr == ""

    stream = table.read_changes(0, table.describe_table()["snapshot_id"], ["id"])
    changes = pa.concat_tables(snapshot.rows for snapshot in stream)
    commits = changes.group_by(["_snapshot_id", "_commit_index"]).aggregate([("id", "count")])
    assert len(changes) == row_count
    assert max(commits["id_count"].to_pylist()) * list_length * 8 <= 16 << 20
