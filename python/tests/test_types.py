"""The types beyond numbers, strings and timestamps, through every interface."""

import datetime
import json
import random
import uuid
from decimal import Decimal

import duckdb
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet
import pytest
from iceberg_engines import NULL_COLLECTIONS_WAIVER, open_catalog
from pyiceberg.exceptions import BadRequestError

import foldlake

KEY = uuid.UUID("855a3104-b672-4349-add2-e4a75d76247a")
SCALARS = {
    "flag": (pa.bool_(), [True, False]),
    "small": (pa.int16(), [-32768, 7]),
    "large": (pa.int64(), [2**63 - 1, -1]),
    "ratio": (pa.float32(), [0.5, -3.0]),
    "weight": (pa.float64(), [0.1, 1e300]),
    "fee": (pa.decimal128(9, 2), [Decimal("1.50"), Decimal("-0.01")]),
    "total": (pa.decimal128(38, 1), [Decimal("-" + "9" * 37 + ".5"), Decimal("0.0")]),
    'the "text"': (pa.string(), ["", "NULL", 'Zürich, "longer" than an inline string']),
    "data": (pa.binary(), [b"", b"\xff\0"]),
    "day": (pa.date32(), [datetime.date(1969, 12, 31)]),
    "due": (
        pa.timestamp("ms", "UTC"),
        [datetime.datetime(2027, 1, 7, 4, 30, 0, 1000, datetime.timezone.utc)],
    ),
    "time": (
        pa.time64("us"),
        [datetime.time(0), datetime.time(12, 0, 0, 1), datetime.time(23, 59, 59, 999999)],
    ),
    "other": (pa.uuid(), [KEY, uuid.UUID(int=0), uuid.UUID(int=2**128 - 1)]),
}
VALUES_BY_TYPE = {str(data_type): values for data_type, values in SCALARS.values()}
SCHEMA = pa.schema(
    [
        pa.field("id", pa.uuid(), nullable=False),
        ("time", pa.time64("us")),
        ("other", pa.uuid()),
        ("stops", pa.list_(pa.struct({name: data_type for name, (data_type, _) in SCALARS.items()}))),
        ("counts", pa.map_(pa.string(), pa.list_(pa.list_(pa.int16())))),
        (
            "address",
            pa.struct({"inner": pa.struct({"day": pa.date32()}), "flags": pa.map_(pa.int64(), pa.bool_())}),
        ),
    ]
)


def generate_value(generator, data_type):
    if generator.random() < 0.2:
        return None
    if pa.types.is_struct(data_type):
        return {field.name: generate_value(generator, field.type) for field in data_type}
    if pa.types.is_map(data_type):
        keys = generator.sample(VALUES_BY_TYPE[str(data_type.key_type)], generator.randrange(3))
        return [(key, generate_value(generator, data_type.item_type)) for key in keys]
    if pa.types.is_list(data_type):
        return [generate_value(generator, data_type.value_type) for _ in range(generator.randrange(4))]
    return generator.choice(VALUES_BY_TYPE[str(data_type)])


def generate_rows(generator, keys):
    return [
        {"id": key, **{field.name: generate_value(generator, field.type) for field in list(SCHEMA)[1:]}}
        for key in keys
    ]


def read_rows(rows):
    return {row["id"]: row for row in rows.to_pylist()}


def create_table(client, schema=SCHEMA):
    return client.create_table(f"types_{uuid.uuid4().hex}", schema, "id", bucket_count=2)


@pytest.fixture(scope="module")
def filled_table(cluster):
    """A table with inserts, updates and deletes, and its expected rows."""
    generator = random.Random(1)
    client = foldlake.connect(cluster.get_node(0)["endpoint"])
    table = create_table(client)
    keys = [uuid.UUID(int=generator.getrandbits(128)) for _ in range(3000)]
    rows = generate_rows(generator, keys)
    table.upsert_rows(rows)
    updates = generate_rows(generator, keys[:500])
    deletes = [{"id": key, "_op": "D"} for key in keys[400:700]]
    table.upsert_rows([{**row, "_op": "U"} for row in updates] + deletes)
    with client:
        yield table, {row["id"]: row for row in updates[:400] + rows[700:]}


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
    copy_name = f"{table.name}_imported" if suffix == "parquet" else create_table(client).name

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
    columns = ",".join(f"{field.name}:{field.type}" for field in list(SCHEMA)[:4])
    run_command("table", "create", name, f"--columns={columns}", "--primary-key=id")
    table = client.open_table(name)
    row = {"id": KEY, "time": datetime.time(4, 30), "other": None, "stops": [{"other": KEY}]}
    table.upsert_rows(pandas.DataFrame([row]).set_index("id"))
    table.alter_table(*(foldlake.add_column(field.name, field.type) for field in list(SCHEMA)[4:]))

    output = run_command("get", name, str(KEY), "--format=json").stdout

    assert table.schema == SCHEMA
    stops = [{**dict.fromkeys(SCALARS), "other": str(KEY)}]
    assert json.loads(output) == [
        {**dict.fromkeys(SCHEMA.names), "id": str(KEY), "time": "04:30:00", "stops": stops}
    ]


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
        ("time", [[5]]),
        ("stops", ["text"]),
        ("stops", [[{"small": 1.5}]]),
        ("stops", [[{"absent": 1}]]),
        ("stops", pa.array([[{"absent": 1}]])),
        ("stops", pa.array([{"small": 1}])),
        ("counts", [{None: []}]),
        ("counts", [[("a", []), ("a", None)]]),
        ("address", pa.array([1])),
    ):
        with pytest.raises(foldlake.InvalidArgumentError, match=f"column={column}"):
            table.upsert_rows({**row, column: values})

    expected = {**dict.fromkeys(SCHEMA.names), "id": KEY, "time": datetime.time(0, 0, 0, 1), "other": KEY}
    assert table.scan_rows().to_arrow().to_pylist() == [expected]


def test_sql_and_iceberg_return_the_nested_values(client, cluster, filled_table):
    table, expected = filled_table

    def format_rows(rows):
        """SQL returns a UUID as its text."""
        return sorted(json.dumps(row, default=str) for row in rows)

    result = client.run_query(f"FROM {table.name} WHERE stops IS NOT NULL").to_pylist()
    table.pool.run_action("run_maintenance", {"table": table.name, "task": "compact"})
    with pytest.raises(BadRequestError, match="stops"):
        open_catalog(cluster).load_table(("main", table.name))
    exported = open_catalog(cluster, **NULL_COLLECTIONS_WAIVER).load_table(("main", table.name))
    files = [exported.io.new_input(task.file.file_path).open() for task in exported.scan().plan_files()]
    stored_rows = pa.concat_tables(pyarrow.parquet.read_table(file, columns=SCHEMA.names) for file in files)

    assert read_rows(stored_rows) == expected
    # PyIceberg 0.11 reads a null list of structs as an empty one.
    assert read_rows(exported.scan().to_arrow()) == {
        key: {**row, "stops": row["stops"] or []} for key, row in expected.items()
    }
    for row in result:
        for stop in filter(None, row["stops"]):
            stop["due"] = stop["due"] and stop["due"].astimezone(datetime.timezone.utc)
    assert format_rows(result) == format_rows(row for row in expected.values() if row["stops"] is not None)
    stop_count = client.run_query(f"SELECT count(*) FROM (SELECT unnest(stops) FROM {table.name})")[0][
        0
    ].as_py()
    assert stop_count == sum(len(row["stops"] or []) for row in expected.values())


QUERIES = [
    "SELECT counts, count(*) FROM {} GROUP BY ALL",
    "SELECT address.inner.day, count(stops), min(time), max(other::VARCHAR) FROM {} GROUP BY ALL",
    "SELECT count(DISTINCT address), sum(len(stops)) FROM {} WHERE address.flags[-1]",
    "SELECT count(*) FROM {} WHERE address IS NULL OR address.inner.day IS NULL",
    "SELECT count(*) FROM {} WHERE stops = []",
    "SELECT counts FROM {} ORDER BY other DESC, time, id LIMIT 30",
]


def test_queries_equal_those_of_plain_duckdb(client, filled_table):
    table, _ = filled_table
    database = duckdb.connect().register("plain", table.scan_rows().to_arrow())

    def format_rows(rows):
        return sorted(repr(list(row.values())) for row in rows.to_pylist())

    for query in QUERIES:
        expected = pa.table(database.sql(query.format("plain")))
        assert format_rows(client.run_query(query.format(table.name))) == format_rows(expected), query


def test_takes_slices_and_views_and_bounds_the_size_of_a_value(client):
    rows = polars.DataFrame(
        {"id": [1, 2, 3], "tags": [["a" * 20], None, ["b", None]], "point": [{"x": 1}] * 3}
    )
    table = create_table(client, rows)
    table.upsert_rows(rows[1:])
    huge_list = pa.ListArray.from_arrays([0, 10_000_000], pa.nulls(10_000_000))

    with pytest.raises(foldlake.LimitExceededError):
        table.upsert_rows({"id": [4], "tags": huge_list, "point": [None]})

    assert table.scan_rows().to_polars().sort("id").equals(rows[1:])


def test_refuses_types_that_an_interface_lacks(client, table):
    for type_name in (
        "map<double, int8>",
        "struct<a: int8, A: int8>",
        "list<>",
        "list<" * 20 + "int8" + ">" * 20,
    ):
        with pytest.raises((foldlake.InvalidArgumentError, foldlake.LimitExceededError)):
            table.alter_table(foldlake.add_column("nested", type_name))
    with pytest.raises(foldlake.InvalidArgumentError, match="primary_key"):
        create_table(client, pa.schema({"id": pa.list_(pa.int8())}))
    assert table.describe_table()["schema_snapshot_id"] == 0


def test_imports_partial_updates_of_nested_columns(client, run_command, tmp_path):
    options = {"merge_rule": "partial_update"}
    table = client.create_table(f"types_{uuid.uuid4().hex}", SCHEMA, "id", options=options)
    updates = [
        {"stops": [{"other": str(KEY), "fee": 1.5}, None]},
        {"counts": {"a": [[1], []]}},
        {"other": str(KEY)},
    ]
    (tmp_path / "rows.jsonl").write_text("\n".join(json.dumps({"id": str(KEY), **row}) for row in updates))

    assert run_command("import", table.name, "rows.jsonl").stderr == ""

    stops = [{**dict.fromkeys(SCALARS), "other": KEY, "fee": Decimal("1.50")}, None]
    expected = {"id": KEY, "other": KEY, "stops": stops, "counts": [("a", [[1], []])]}
    assert table.get_row(KEY) == {**dict.fromkeys(SCHEMA.names), **expected}
