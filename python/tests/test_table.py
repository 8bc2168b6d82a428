import datetime
import pickle
from decimal import Decimal

import duckdb
import pandas
import polars
import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake


def read_state(table, **arguments):
    rows = table.scan_rows(**arguments).to_arrow()
    state = dict(zip(rows["id"].to_pylist(), rows["value"].to_pylist(), strict=True))
    assert len(state) == len(rows)
    return state


@pytest.mark.parametrize(
    "rows",
    [
        pandas.DataFrame({"id": [1, 2], "value": ["a", None]}),
        pandas.DataFrame({"id": [0, 1, 2], "value": pandas.Categorical(["x", "a", None])}).iloc[[1, 2]],
        pandas.DataFrame({"id": [1, 2], "value": ["a", None]}).set_index("id"),
        polars.DataFrame({"id": [1, 2], "value": ["a", None]}),
        polars.DataFrame(
            {"value": ["a", None], "id": [1, 2]}, {"value": polars.Categorical, "id": polars.UInt8}
        ),
        pa.record_batch({"id": [1, 2], "value": ["a", None]}),
        pa.table({"id": [1, 2], "value": ["a", None]}).to_reader(),
        [{"id": 2}, {"id": 1, "value": "a"}],
        {"id": [1, 2], "value": ["a", None]},
    ],
)
def test_upserts_every_kind_of_rows(table, rows):
    table.upsert_rows(rows)
    assert read_state(table) == {1: "a", 2: None}


def test_scans_to_pandas_polars_and_duckdb(client):
    table = client.create_table("conversions", {"id": [0], "count": [0]}, "id")
    table.upsert_rows({"id": [1, 2, 3], "count": [2**62 + 1, None, 5]})
    scan = table.scan_rows(filters=[("id", "<", 3)])
    table.delete_rows([1])

    assert scan.to_pandas().set_index("id")["count"][1] == 2**62 + 1
    assert scan.to_polars().sort("id").rows() == [(1, 2**62 + 1), (2, None)]
    assert duckdb.sql("SELECT count(*) FROM scan a JOIN scan b USING (id)").fetchall() == [(2,)]


def test_keeps_values_and_filters_of_every_type(client):
    row = {
        "day": datetime.date(2027, 1, 7),
        "code": b"\x00\xff",
        "at": datetime.datetime(2027, 1, 7, 4, 30, 0, 123456, datetime.timezone.utc),
        "charge": Decimal("12.50"),
        "weight": float("inf"),
        "is_late": True,
    }
    table = client.create_table("types", [row], ["day", "code"])
    table.upsert_rows([row])

    assert table.get_row(row["day"], row["code"]) == row
    assert table.get_row(row["day"], b"") is None
    assert table.scan_rows(
        filters=[(name, "=", value) for name, value in row.items()]
    ).to_arrow().to_pylist() == [row]
    assert len(table.scan_rows(filters=[("charge", "is_null")]).to_arrow()) == 0


def test_looks_up_and_deletes_many_keys(table):
    keys = pandas.Series(range(400_000))
    table.upsert_rows(pandas.DataFrame({"id": keys, "value": "a"}))
    table.delete_rows(keys[keys % 2 == 1])
    table.delete_rows([])

    assert table.get_rows(keys[::-1])["id"].to_pylist() == list(range(399_998, -1, -2))
    assert len(table.get_rows([])) == 0


def test_looks_up_from_a_minimum_snapshot(table):
    for value in "abc":
        snapshot_id = table.upsert_rows({"id": [1], "value": [value]}).snapshot_id
        assert table.get_row(1, min_snapshot_id=snapshot_id) == {"id": 1, "value": value}

    for key_count in (2, 20_000, 400_000):
        keys = list(range(key_count))
        assert table.get_rows(keys, min_snapshot_id=snapshot_id)["value"].to_pylist() == ["c"]
        with pytest.raises(foldlake.SnapshotNotFoundError, match="snapshot_id=1000 is after"):
            table.get_rows(keys, min_snapshot_id=1000)
    with pytest.raises(foldlake.InvalidArgumentError, match="not both"):
        table.get_row(1, snapshot_id=1, min_snapshot_id=1)
    with pytest.raises(foldlake.TableNotFoundError):
        table.get_row(1, min_snapshot_id="abc:1")


@pytest.mark.parametrize(
    ("fields", "metadata", "expected_error"),
    [
        ({"table_id": None}, b"", "INVALID_ARGUMENT: min_snapshot_id=0 needs table_id"),
        ({"snapshot_id": 0}, b"", "INVALID_ARGUMENT: give snapshot_id=0 or min_snapshot_id=0"),
        ({}, b'{"min_snapshot_id": 9}', "SNAPSHOT_NOT_FOUND: .* min_snapshot_id=9 "),
        ({"min_snapshot_id": 8}, b'{"min_snapshot_id": 0}', "SNAPSHOT_NOT_FOUND: .* min_snapshot_id=8 "),
        ({}, b'{"min_snapshot_id": -1}', "INVALID_ARGUMENT: .*min_snapshot_id"),
        ({}, b'{"snapshot_id": 0}', "INVALID_ARGUMENT: unknown field=snapshot_id"),
        ({}, b" " * 513, "LIMIT_EXCEEDED: the metadata"),
    ],
)
def test_refuses_an_invalid_minimum_snapshot(table, fields, metadata, expected_error):
    command = table.encode_request(**{"op": "lookup", "min_snapshot_id": 0, **fields})
    keys = pa.record_batch({"id": [1]})

    def exchange_keys():
        writer, reader = table.pool.get_connection()[1].do_exchange(
            flight.FlightDescriptor.for_command(command)
        )
        with writer:
            writer.begin(keys.schema)
            writer.write_with_metadata(keys, metadata)
            writer.done_writing()
            reader.read_all()

    with pytest.raises(pa.ArrowException, match=expected_error):
        exchange_keys()


def test_raises_typed_errors_and_changes_nothing(client, table):
    with pytest.raises(foldlake.InvalidArgumentError, match=r"^INVALID_ARGUMENT: .*colour") as raised:
        table.upsert_rows({"id": [1], "value": ["a"], "colour": ["red"]})
    assert "gRPC" not in str(raised.value)
    assert str(pickle.loads(pickle.dumps(raised.value))) == str(raised.value)
    for rows in ({"id": [1.5], "value": ["a"]}, {"id": [1, "x"], "value": ["a", "b"]}, 7):
        with pytest.raises(foldlake.InvalidArgumentError):
            table.upsert_rows(rows)
    with pytest.raises(foldlake.SnapshotNotFoundError):
        table.scan_rows(snapshot_id=99)
    with pytest.raises(foldlake.TableExistsError):
        client.create_table(table.name, table.schema, "id")
    assert read_state(table) == {}

    table.drop_table()
    client.create_table(table.name, table.schema, "id")
    with pytest.raises(foldlake.TableNotFoundError):
        table.get_row(1)


def test_applies_a_repeated_sequence_once(table):
    first = table.open_writer("loader").upsert_rows([{"id": 1, "value": "a"}])
    table.delete_rows([1])

    repeated = table.open_writer("loader", 1).upsert_rows([{"id": 1, "value": "a"}])
    assert repeated == foldlake.CommitResult(first.snapshot_id, first.commit_index, True)
    with pytest.raises(foldlake.SequenceError, match="SEQUENCE_REUSED"):
        table.open_writer("loader", 1).upsert_rows([{"id": 1, "value": "b"}])
    assert table.open_writer("loader").next_sequence == 2
    assert read_state(table) == {}


def test_restores_an_expired_tag_with_an_exact_changelog(client):
    retention = {"snapshot_retention": "1s", "changelog_retention": "1s"}
    table = client.create_table("restored", {"id": [0], "value": [""]}, "id", options=retention)
    table.upsert_rows({"id": [1, 2, 3, 4], "value": ["a", "b", "c", None]})
    tagged_id = table.create_tag("month-end")
    table.upsert_rows({"id": [2, 4, 5], "value": ["x", "", "e"]})
    position = table.delete_rows([3]).snapshot_id
    table.set_consumer("billing", position)
    while table.describe_table()["earliest_snapshot_id"] < position:
        client._pool.run_action("run_maintenance", {"table": "restored", "task": "expire"})

    restored_id = table.restore_table(tag="month-end")

    assert read_state(table) == read_state(table, tag="month-end") == {1: "a", 2: "b", 3: "c", 4: None}
    changes = [
        row for snapshot in table.read_changes(position, restored_id) for row in snapshot.rows.to_pylist()
    ]
    assert [
        (row["_kind"], row["id"], row["value"]) for row in sorted(changes, key=lambda row: row["id"])
    ] == [
        ("-U", 2, "x"),
        ("+U", 2, "b"),
        ("+I", 3, "c"),
        ("-U", 4, ""),
        ("+U", 4, None),
        ("-D", 5, "e"),
    ]
    table.delete_tag("month-end")
    with pytest.raises(foldlake.SnapshotExpiredError):
        table.scan_rows(snapshot_id=tagged_id)


def test_returns_aligned_buffers(table):
    table.upsert_rows({"id": range(1000), "value": ["a"] * 1000})

    chunks = table.scan_rows().to_arrow()["id"].chunks

    assert {chunk.buffers()[1].address % 8 for chunk in chunks} == {0}


def test_repeats_a_creation_with_its_table_id_until_the_table_is_dropped(client):
    table = client.create_table("created_twice", {"id": [0]}, "id")
    command = table.encode_request(op="create_table", primary_key=["id"])

    def repeat_creation():
        descriptor = flight.FlightDescriptor.for_command(command)
        client._pool.run_request(lambda connection: connection.do_put(descriptor, table.schema)[0].close())

    repeat_creation()
    assert client.open_table(table.name).table_id == table.table_id
    table.drop_table()
    with pytest.raises(foldlake.TableNotFoundError):
        repeat_creation()


def test_queries_values_larger_than_a_message_to_the_sql_process(
    client: foldlake.Client, table: foldlake.Table
) -> None:
    values = ["a" * 3_000_000, "short", None, "b" * 13]
    table.upsert_rows({"id": range(len(values)), "value": values})

    rows = client.run_query(f"SELECT value FROM {table.name} WHERE id != len('{'x' * 200}') ORDER BY id")

    assert rows["value"].to_pylist() == values
    with pytest.raises(foldlake.TableNotFoundError):
        client.run_query("FROM absent")


def test_refuses_filters_that_confuse_text_and_bytes(client):
    rows = {"id": [1], "text": ["abcd"], "blob": [b"abcd"]}
    table = client.create_table("text_and_bytes", rows, "id")
    table.upsert_rows(rows)
    for condition in [("text", "=", b"abcd"), ("blob", "=", "abcd"), ("blob", "in", [b"x", "abcd"])]:
        with pytest.raises(foldlake.InvalidArgumentError, match=f"column={condition[0]}"):
            table.scan_rows(filters=[condition])
        with pytest.raises(foldlake.InvalidArgumentError, match=f"column={condition[0]}"):
            table.read_changes(0, filters=[condition])
    filters = [("text", "=", "abcd"), ("blob", "in", [b"abcd"]), ("blob", "is_not_null")]
    assert len(table.scan_rows(filters=filters).to_arrow()) == 1


@pytest.mark.parametrize("data_type", [pa.decimal32(9, 2), pa.decimal64(18, 2)])
def test_accepts_narrow_decimals(client, data_type):
    largest = Decimal("9" * data_type.precision).scaleb(-2)
    values = pa.array([-largest, largest, None], data_type)
    rows = pa.table({"id": [1, 2, 3], "same": values, "wider": values})
    schema = rows.schema.set(2, pa.field("wider", pa.decimal128(30, 3)))
    table = client.create_table(f"decimal{data_type.bit_width}", schema, "id")

    table.upsert_rows(rows)

    assert table.scan_rows().to_arrow().sort_by("id").to_pylist() == rows.to_pylist()


def test_accepts_a_categorical_column_of_only_nulls(table):
    table.upsert_rows(pandas.DataFrame({"id": [1], "value": pandas.Categorical([None])}))

    assert read_state(table) == {1: None}
