"""The types beyond numbers, strings and timestamps, through every interface."""

import datetime
import json
import random
import uuid

import pandas
import pyarrow as pa
import pytest

import foldlake

KEY = uuid.UUID("855a3104-b672-4349-add2-e4a75d76247a")
SCHEMA = pa.schema(
    [pa.field("id", pa.uuid(), nullable=False), ("time", pa.time64("us")), ("other", pa.uuid())]
)


def generate_value(generator, data_type):
    if generator.random() < 0.2:
        return None
    if data_type == pa.uuid():
        return uuid.UUID(int=generator.choice([0, 2**128 - 1, generator.getrandbits(128)]))
    microseconds = generator.choice([0, 86_399_999_999, generator.randrange(86_400_000_000)])
    return (datetime.datetime.min + datetime.timedelta(microseconds=microseconds)).time()


def generate_rows(generator, keys):
    return [
        {"id": key, **{field.name: generate_value(generator, field.type) for field in list(SCHEMA)[1:]}}
        for key in keys
    ]


def read_rows(rows):
    return {row["id"]: row for row in rows.to_pylist()}


def create_table(client, schema=SCHEMA):
    return client.create_table(f"types_{uuid.uuid4().hex}", schema, "id", bucket_count=2)


@pytest.fixture
def filled_table(client):
    """A table with inserts, updates and deletes, and its expected rows."""
    generator = random.Random(1)
    table = create_table(client)
    keys = [uuid.UUID(int=generator.getrandbits(128)) for _ in range(3000)]
    rows = generate_rows(generator, keys)
    table.upsert_rows(rows)
    updates = generate_rows(generator, keys[:500])
    deletes = [{"id": key, "_op": "D"} for key in keys[400:700]]
    table.upsert_rows([{**row, "_op": "U"} for row in updates] + deletes)
    return table, {row["id"]: row for row in updates[:400] + rows[700:]}


def test_scans_lookups_and_changes_return_the_written_values(filled_table):
    table, expected = filled_table
    folded = {}
    for snapshot in table.read_changes(0, 2):
        for row in snapshot.rows.drop_columns(["_snapshot_id", "_commit_index"]).to_pylist():
            if row.pop("_kind").startswith("+"):
                folded[row["id"]] = row
            else:
                assert folded.pop(row["id"]) == row
    assert folded == expected
    for _ in range(2):
        assert table.scan_rows().schema == SCHEMA
        assert read_rows(table.scan_rows().to_arrow()) == expected
        assert read_rows(table.get_rows(list(expected))) == expected
        table.pool.run_action("run_maintenance", {"table": table.name, "task": "compact"})


def test_filters_and_sql_compare_times_and_uuids(client, filled_table):
    table, expected = filled_table
    for column, value in (("id", KEY), ("other", KEY), ("time", datetime.time(12, 0, 0, 1))):
        keys = {key for key, row in expected.items() if row[column] is not None and row[column] < value}
        result = client.run_query(f"SELECT id FROM {table.name} WHERE {column} < ?", [value])
        assert set(read_rows(table.scan_rows(filters=[(column, "<", value)]).to_arrow())) == keys
        assert set(map(uuid.UUID, result["id"].to_pylist())) == keys
    key, row = next(item for item in expected.items() if item[1]["time"])
    assert client.run_query(f"SELECT time FROM {table.name} WHERE id = '{key}'")[0][0].as_py() == row["time"]


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_an_export_imports_to_the_same_rows(client, filled_table, run_command, suffix):
    table, expected = filled_table
    copy_name = f"{table.name}_copy" if suffix == "parquet" else create_table(client).name

    assert run_command("export", table.name, f"rows.{suffix}").stderr == ""
    assert run_command("import", copy_name, f"rows.{suffix}", "--primary-key=id").stderr == ""

    assert client.open_table(copy_name).schema == SCHEMA
    assert read_rows(client.open_table(copy_name).scan_rows().to_arrow()) == expected


def test_a_backup_restores_the_same_rows(client, filled_table, run_command):
    table, expected = filled_table
    table.create_tag("backup")

    assert run_command("backup", "create", table.name, "backup", "directory").returncode == 0
    assert run_command("backup", "restore", "directory", f"--table={table.name}_copy").returncode == 0

    assert run_command("verify", table.name).returncode == 0
    assert read_rows(client.open_table(f"{table.name}_copy").scan_rows().to_arrow()) == expected


def test_the_command_line_and_alterations_name_the_types(client, run_command):
    name = f"types_{uuid.uuid4().hex}"
    run_command("table", "create", name, "--columns=id:uuid,time:time64[us]", "--primary-key=id")
    table = client.open_table(name)
    table.upsert_rows(pandas.DataFrame({"id": [KEY], "time": [datetime.time(4, 30)]}).set_index("id"))
    table.alter_table(*(foldlake.add_column(field.name, field.type) for field in list(SCHEMA)[2:]))

    output = run_command("get", name, str(KEY), "--format=json").stdout

    assert table.schema == SCHEMA
    assert json.loads(output) == [{**dict.fromkeys(SCHEMA.names), "id": str(KEY), "time": "04:30:00"}]


def test_converts_exact_values_and_refuses_others(client):
    table = create_table(client)
    row = {"id": [str(KEY).upper()], "time": pa.array([1000], pa.time64("ns")), "other": [KEY.bytes]}
    row |= {name: [None] for name in SCHEMA.names[3:]}
    table.upsert_rows(row)

    for column, values in (
        ("id", ["1-2-3-4-5"]),
        ("other", [b"short"]),
        ("time", pa.array([1], pa.time64("ns"))),
        ("time", pa.array([86_400], pa.time32("s"))),
        ("time", pa.array([-1], pa.time32("ms"))),
        ("time", [datetime.time(1, tzinfo=datetime.timezone.utc)]),
        ("time", [5]),
    ):
        with pytest.raises(foldlake.InvalidArgumentError, match=f"column={column}"):
            table.upsert_rows({**row, column: values})

    expected = {**dict.fromkeys(SCHEMA.names), "id": KEY, "time": datetime.time(0, 0, 0, 1), "other": KEY}
    assert table.scan_rows().to_arrow().to_pylist() == [expected]
