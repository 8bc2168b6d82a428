"""Merge rules through Flight, the Python client and `foldlake import`."""

import uuid
from decimal import Decimal

import pyarrow as pa
import pytest

import foldlake


@pytest.fixture
def create_table(client):
    def create(fields, **options):
        schema = pa.schema([("id", pa.int64()), *fields])
        return client.create_table(f"test_{uuid.uuid4().hex}", schema, "id", bucket_count=2, options=options)

    return create


def read_rows(table):
    return [tuple(row.values()) for row in table.scan_rows().to_arrow().sort_by("id").to_pylist()]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"merge_rule": "newest"}, "merge_rule=newest is not one of"),
        ({"merge_rule": "version"}, "needs the option version_column"),
        ({"version_column": "number"}, "but merge_rule=last_write"),
        ({"merge_rule": "version", "version_column": "other"}, "unknown column=other"),
        ({"merge_rule": "version", "version_column": "id"}, "names a primary_key column"),
        ({"merge_rule": "version", "version_column": "text"}, "but type=string"),
        ({"aggregate.number": "sum"}, "needs merge_rule=aggregation"),
        ({"merge_rule": "aggregation", "aggregate.number": "mean"}, "is not one of"),
        ({"merge_rule": "aggregation", "aggregate.text": "sum"}, "needs a numeric column"),
    ],
)
def test_refuses_invalid_options(create_table, options, message):
    with pytest.raises(foldlake.InvalidArgumentError, match=message):
        create_table([("number", pa.int64()), ("text", pa.string())], **options)


def test_needs_a_version_in_every_row_also_after_a_rename(create_table):
    table = create_table([("at", pa.int32())], merge_rule="version", version_column="at")
    earlier_writer = table.open_writer("earlier")
    table.alter_table(foldlake.rename_column("at", "version"), foldlake.widen_column("version", "int64"))
    table.delete_rows([{"id": 1, "version": 5}])
    earlier_writer.upsert_rows([{"id": 1, "at": 4}, {"id": 2, "at": 4}])

    assert read_rows(table) == [(2, 4)]
    for write in (
        lambda: table.delete_rows([2]),
        lambda: table.upsert_rows([{"id": 2, "_op": "D"}]),
        lambda: table.upsert_rows([{"id": 2, "version": None}]),
        lambda: table.alter_table(foldlake.drop_column("version")),
        lambda: table.alter_table(options={"merge_rule": "partial_update"}),
    ):
        with pytest.raises(foldlake.InvalidArgumentError, match="version"):
            write()


def test_keeps_omitted_columns_and_sets_sent_nulls(create_table):
    fields = [pa.field("required", pa.string(), nullable=False), ("optional", pa.int64())]
    table = create_table(fields, merge_rule="partial_update")
    writer = table.open_writer("writer")
    writer.upsert_rows([{"id": 1, "required": "a", "optional": 1}, {"id": 2, "required": "b", "optional": 2}])
    table.alter_table(foldlake.add_column("added", "int64"))
    table.upsert_rows([{"id": 1, "optional": None, "added": 7}])
    writer.upsert_rows([{"id": 1, "required": "c"}])

    with pytest.raises(foldlake.InvalidArgumentError, match=r"key=\[3\].*column=required"):
        table.upsert_rows([{"id": 2, "optional": 9}, {"id": 3, "optional": 9}])
    with pytest.raises(foldlake.InvalidArgumentError, match="row=0 lacks"):
        table.upsert_rows([{"id": 1, "optional": 9}, {"id": 2, "added": 9}])
    with pytest.raises(foldlake.SequenceError):
        table.open_writer("writer", 2).upsert_rows([{"id": 1, "required": "c", "optional": None}])
    assert read_rows(table) == [(1, "c", None, 7), (2, "b", 2, None)]


@pytest.mark.parametrize("version_type", [pa.int8(), pa.date32(), pa.timestamp("s"), pa.timestamp("ns")])
def test_retracts_a_row_together_with_its_version(create_table, version_type):
    table = create_table([("at", version_type)], merge_rule="version", version_column="at")

    def write_rows(*rows):
        keys, versions, operations = zip(*rows, strict=True)
        table.upsert_rows({"id": keys, "at": pa.array(versions, version_type), "_op": operations})

    write_rows((1, 5, "U"), (2, 5, "U"), (3, 5, "U"), (4, 5, "D"))
    write_rows((1, 5, "R"), (2, 4, "R"), (3, 5, "R"), (4, 5, "R"))
    write_rows((1, -9, "U"), (4, 5, "U"))

    low, high = pa.array([-9, 5], version_type).to_pylist()
    assert read_rows(table) == [(1, low), (2, high)]
    with pytest.raises(foldlake.InvalidArgumentError, match="both _op=R and _op=D"):
        write_rows((1, 9, "R"), (2, 9, "D"))


def test_retracts_only_the_columns_of_a_partial_update(create_table):
    table = create_table([("own", pa.string()), ("other", pa.string())], merge_rule="partial_update")
    table.upsert_rows({"id": [1, 2], "own": ["a", "b"], "other": ["kept", None]})
    rows = {"id": [1, 2, 3], "own": ["a", "b", "c"]}
    table.open_writer("writer").upsert_rows({**rows, "_op": ["R"] * 3})

    with pytest.raises(foldlake.SequenceError):
        table.open_writer("writer", 1).upsert_rows({**rows, "_op": ["D"] * 3})
    assert read_rows(table) == [(1, None, "kept")]


def test_refuses_a_retraction_that_would_leave_its_version(create_table):
    columns = [("at", pa.int64()), ("own", pa.string()), ("other", pa.string())]
    table = create_table(columns, merge_rule="partial_update", version_column="at")
    table.upsert_rows([{"id": 1, "at": 1, "other": "kept"}])
    row = {"id": 1, "at": 10, "own": "a"}
    table.upsert_rows([row])

    with pytest.raises(foldlake.InvalidArgumentError, match="_op=R cannot restore the version_column"):
        table.upsert_rows([{**row, "_op": "R"}])
    assert read_rows(table) == [(1, 10, "a", "kept")]
    table.upsert_rows([{"id": 1, "at": 11, "own": None}])
    assert read_rows(table) == [(1, 11, None, "kept")]


@pytest.mark.parametrize("merge_rule", ["first_row", "aggregation"])
def test_refuses_a_retraction_that_cannot_undo_an_upsert(create_table, merge_rule):
    with pytest.raises(foldlake.InvalidArgumentError, match="_op=R needs merge_rule"):
        create_table([], merge_rule=merge_rule).upsert_rows([{"id": 1, "_op": "R"}])


def test_bounds_the_size_of_merged_rows(create_table):
    table = create_table([("first", pa.binary()), ("second", pa.binary())], merge_rule="partial_update")
    table.upsert_rows([{"id": 1, "first": bytes(17 << 20)}])

    with pytest.raises(foldlake.FoldlakeError, match=r"LIMIT_EXCEEDED.*max_row_bytes"):
        table.upsert_rows([{"id": 1, "second": bytes(17 << 20)}])
    table.upsert_rows([{"id": 1, "second": b"small"}])
    assert read_rows(table) == [(1, bytes(17 << 20), b"small")]


@pytest.mark.parametrize(
    ("data_type", "greatest"),
    [
        (pa.int8(), 127),
        (pa.int64(), 2**63 - 1),
        (pa.decimal128(5, 2), Decimal("999.99")),
        (pa.decimal128(38, 0), Decimal(10**38 - 1)),
        (pa.float32(), 2.0**127),
        (pa.float64(), 2.0**1023),
    ],
)
def test_aggregates_and_refuses_an_overflow(create_table, data_type, greatest):
    functions = ["sum", "min", "max", "last_non_null"]
    options = {f"aggregate.{name}": name for name in functions}
    table = create_table([(name, data_type) for name in functions], merge_rule="aggregation", **options)

    def write_values(key, *values):
        column = pa.array(values, data_type)
        table.upsert_rows({"id": [key] * len(values), **dict.fromkeys(functions, column)})

    write_values(1, None, -2, 5)
    write_values(1, -3, 1, None)
    write_values(2, greatest)
    write_values(3, None)
    with pytest.raises(foldlake.InvalidArgumentError, match=r"key=\[2\]: the sum of column=sum"):
        write_values(2, greatest)
    with pytest.raises(foldlake.InvalidArgumentError, match="_op=-U"):
        table.upsert_rows([{"id": 1, "sum": 1, "_op": "-U"}])
    assert read_rows(table) == [(1, 1, -3, 5, 1), (2, *[greatest] * 4), (3, *[None] * 4)]


def test_imports_only_the_named_fields_of_json_objects(client, run_command, tmp_path):
    (tmp_path / "events.jsonl").write_text(
        '{"id": 1, "at": 1, "status": "sent", "weight": 5}\n'
        '{"id": 2, "at": 1, "status": "sent"}\n'
        '{"id": 1, "at": 2, "status": "lost"}\n'
        '{"id": 1, "at": 2, "status": "found", "weight": 6}\n'
        '{"id": 1, "at": 3, "weight": null}\n'
        '{"id": 2, "at": 5, "_op": "D"}\n'
        '{"id": 2, "at": 4, "status": "late"}\n'
    )
    options = ["--option", "merge_rule=partial_update", "--option", "version_column=at"]

    result = run_command("import", "partial_events", "events.jsonl", "--primary-key", "id", *options)

    assert result.returncode == 0, result.stderr
    assert read_rows(client.open_table("partial_events")) == [(1, 3, "found", None)]
