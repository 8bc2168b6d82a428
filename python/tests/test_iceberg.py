"""Reads tables with Iceberg clients. FOLDLAKE_ICEBERG_ENGINES selects them: pyiceberg, spark or trino."""

import http.client
import os
import random
import re
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from decimal import Decimal
from urllib.parse import urlparse

import pyarrow as pa
import pytest
from iceberg_engines import PyIceberg, get_http_url, open_catalog, start_engine
from pyiceberg.exceptions import BadRequestError, NoSuchNamespaceError, NoSuchTableError
from test_guides import read_examples

import foldlake

COUNTER_SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False), ("value", pa.string())])


@pytest.fixture(scope="module", params=os.environ.get("FOLDLAKE_ICEBERG_ENGINES", "pyiceberg").split(","))
def engine(request, cluster):
    with closing(start_engine(cluster, request.param)) as engine:
        yield engine


def create_table(client, schema=COUNTER_SCHEMA, prefix="iceberg", **arguments):
    return client.create_table(f"{prefix}_{uuid.uuid4().hex}", schema, "id", **arguments)


def run_maintenance(table, task):
    table.pool.run_action("run_maintenance", {"table": table.name, "task": task})


def commit_random_changes(table, generator, change_count, key_count=20_000):
    table.upsert_rows(
        {
            "id": [generator.randrange(key_count) for _ in range(change_count)],
            "value": [str(generator.random()) for _ in range(change_count)],
            "_op": generator.choices("UD", [4, 1], k=change_count),
        }
    )


def assert_same_rows(actual, expected):
    assert actual.sort_by("id").equals(expected.sort_by("id"))


def send_request(cluster, node_index, path, method="GET", **headers):
    with closing(
        http.client.HTTPConnection(urlparse(get_http_url(cluster, node_index)).netloc)
    ) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.headers, response.read()


def list_object_paths(loaded):
    snapshot = loaded.current_snapshot()
    uris = [loaded.metadata_location, snapshot.manifest_list]
    for manifest in snapshot.manifests(loaded.io):
        uris.append(manifest.manifest_path)
        uris += [entry.data_file.file_path for entry in manifest.fetch_manifest_entry(loaded.io)]
    return [uri.removeprefix("s3:/") for uri in uris]


def test_reads_exact_snapshots_during_writes_and_compaction(client, engine):
    table = create_table(client, bucket_count=8)
    generator = random.Random(1)
    commit_random_changes(table, generator, 30_000)
    is_finished = threading.Event()

    def write_changes():
        while not is_finished.wait(0.02):
            commit_random_changes(table, generator, generator.choice([1, 20, 2000]))
            if generator.random() < 0.03:
                run_maintenance(table, "compact")

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_changes)
        try:
            snapshot_ids = set()
            while (len(snapshot_ids) < 8 or max(snapshot_ids) < 60) and not writer.done():
                snapshot_id, rows = engine.read_table(table.name, table.schema)
                assert_same_rows(rows, table.scan_rows(snapshot_id=snapshot_id).to_arrow())
                snapshot_ids.add(snapshot_id)
        finally:
            is_finished.set()
        writer.result()

    _, rows = engine.read_table(table.name, table.schema, "id >= 19000")
    assert_same_rows(rows, table.scan_rows(filters=[("id", ">=", 19_000)]).to_arrow())
    # Equality makes engines consult the Bloom filters.
    for row in rows.slice(0, 3).to_pylist():
        assert engine.read_table(table.name, table.schema, f"id = {row['id']}")[1].to_pylist() == [row]


def test_reads_a_required_version_column_after_a_restore(client, engine):
    schema = COUNTER_SCHEMA.append(pa.field("version", pa.int64(), nullable=False))
    options = {"merge_rule": "version", "version_column": "version"}
    table = create_table(client, schema, bucket_count=1, options=options)
    expected_rows = [{"id": 1, "value": "a", "version": 5}]
    target_id = table.upsert_rows(expected_rows).snapshot_id
    table.upsert_rows({"id": [0, 1, 2], "value": ["b"] * 3, "version": [6] * 3})
    # Its file has the restored row between two tombstones, whose versions are null.
    table.restore_table(snapshot_id=target_id)
    assert engine.read_table(table.name, table.schema)[1].to_pylist() == expected_rows
    assert engine.read_table(table.name, table.schema, "version = 5")[1].to_pylist() == expected_rows


def test_reads_files_of_earlier_schemas(client, engine):
    types = {"id": pa.int32(), "x": pa.int8(), "y": pa.string(), "f": pa.float32(), "d": pa.decimal128(5, 2)}
    table = create_table(client, pa.schema(types), bucket_count=2)
    rows = [{"id": key, "x": key % 9, "y": "old", "f": key / 4, "d": Decimal(key) / 4} for key in range(200)]
    table.upsert_rows(rows)
    table.alter_table(
        foldlake.widen_column("id", pa.int64()),
        foldlake.widen_column("x", pa.int64()),
        foldlake.widen_column("f", pa.float64()),
        foldlake.widen_column("d", pa.decimal128(30, 2)),
        foldlake.rename_column("x", "z"),
        foldlake.drop_column("y"),
        foldlake.add_column("y", pa.string()),
    )
    table.upsert_rows({"id": [2**40], "z": [2**41], "y": ["new"], "f": [0.1], "d": [Decimal(10**25)]})

    conditions = {
        "id >= 0": ("id", ">=", 0),
        "id = 7": ("id", "=", 7),
        "z = 3": ("z", "=", 3),
        "d < 1.25": ("d", "<", "1.25"),
        "y IS NULL": ("y", "is_null"),
        "y = 'new'": ("y", "=", "new"),
    }
    for text, condition in conditions.items():
        expected = table.scan_rows(filters=[condition]).to_arrow()
        assert len(expected) > 0
        assert_same_rows(engine.read_table(table.name, table.schema, text)[1], expected)

    expected = table.scan_rows(filters=[("f", ">", 20.5)]).to_arrow()
    assert_same_rows(engine.read_table(table.name, table.schema, "f > 20.5")[1], expected)


def test_masks_compacted_slices_of_a_shared_file(cluster, client, engine):
    table = create_table(client, bucket_count=8, options={"max_sorted_runs": "4"})
    table.upsert_rows({"id": range(80), "value": ["first"] * 80})
    updated_keys = table.scan_rows(buckets=[0]).to_arrow()["id"].to_pylist()
    catalog = open_catalog(cluster)

    def has_replaced_slice():
        summary = catalog.load_table(("main", table.name)).current_snapshot().summary
        stored_row_count = table.describe_table()["stored_row_count"]
        is_current = summary == catalog.load_table(("main", table.name)).current_snapshot().summary
        return is_current and int(summary["total-records"]) > stored_row_count

    # Only one bucket has anything to merge, so the first file stays for the others.
    while not has_replaced_slice():
        commit = table.upsert_rows({"id": updated_keys, "value": ["second"] * len(updated_keys)})
        assert commit.snapshot_id < 200

    _, rows = engine.read_table(table.name, table.schema)

    expected_values = ["second" if key in updated_keys else "first" for key in range(80)]
    assert rows.sort_by("id").to_pydict() == {"id": list(range(80)), "value": expected_values}


def create_generators(generator, engine):
    """Return types, each with a function of an upper bound, which selects the encoding."""

    def draw_integer(bit_count):
        return lambda bound: generator.randint(-min(bound, 2**bit_count), min(bound, 2**bit_count - 1))

    def draw_decimal(precision, scale):
        return lambda bound: Decimal(
            f"{generator.randint(-1, 1) * generator.randrange(min(bound**2, 10**precision))}e-{scale}"
        )

    yield pa.bool_(), lambda bound: generator.random() < 0.5
    for bit_count, data_type in [(7, pa.int8()), (15, pa.int16()), (31, pa.int32()), (63, pa.int64())]:
        yield data_type, draw_integer(bit_count)
    for data_type in [pa.float32(), pa.float64()]:
        yield data_type, lambda bound: generator.randrange(bound) / 7
    for precision, scale in [(9, 2), (18, 0), (20, 20), (38, 10)]:
        yield pa.decimal128(precision, scale), draw_decimal(precision, scale)
    yield pa.string(), lambda bound: f"é{generator.randrange(bound)}"
    yield pa.string(), lambda bound: f"{generator.randrange(bound)} {'compressible ' * 8}"
    yield pa.binary(), lambda bound: generator.randbytes(generator.randrange(min(bound, 20)))
    if engine.has_times:
        yield pa.time64("us"), lambda bound: generator.randrange(min(bound, 86_400_000_000))
    yield pa.uuid(), lambda bound: generator.randbytes(16)
    yield pa.date32(), draw_integer(17)
    for unit, bit_count in [("s", 32), ("ms", 42), ("us", 52), ("ns", 62)]:
        for time_zone in [None, "Europe/Paris"]:
            yield pa.timestamp(unit, time_zone), draw_integer(bit_count)


def test_reads_nested_columns(client, engine):
    stop = pa.struct({"fee": pa.decimal128(30, 2), "due": pa.timestamp("ms"), "is_final": pa.bool_()})
    counts = pa.map_(pa.string(), pa.list_(pa.int16()))
    schema = pa.schema(
        [COUNTER_SCHEMA.field("id"), pa.field("stop", stop, nullable=False), ("counts", counts)]
    )
    table = create_table(client, schema, bucket_count=1)
    rows = [
        {
            "id": key,
            "stop": {"fee": Decimal(key), "due": None, "is_final": key % 3 == 0},
            "counts": {"a": [key % 100, None], "b": []} if key % 5 else None,
        }
        for key in range(40_000)
    ]
    table.upsert_rows(rows)
    table.delete_rows(range(100))

    if isinstance(engine, PyIceberg):
        assert_same_rows(engine.read_table(table.name, schema)[1], table.scan_rows().to_arrow())
    else:
        result = engine.run_statement(
            "SELECT count(*), count(counts), sum(stop.fee), sum(element_at(element_at(counts, 'a'), 1))"
            f" FROM foldlake.main.{table.name} WHERE stop.is_final AND id >= 50"
        )
        keys = range(102, 40_000, 3)
        counted = [key % 100 for key in keys if key % 5]
        assert list(map(Decimal, result[0])) == [len(keys), len(counted), sum(keys), sum(counted)]


def test_reads_every_type_and_encoding(client, engine):
    generator = random.Random(2)
    generators = [
        (data_type, draw)
        for data_type, draw in create_generators(generator, engine)
        if engine.has_nanoseconds or getattr(data_type, "unit", None) != "ns"
    ]
    schema = pa.schema(
        [COUNTER_SCHEMA.field("id")]
        + [(f"column {index}.é", data_type) for index, (data_type, _) in enumerate(generators)]
    )
    table = create_table(client, schema, bucket_count=1)
    first_id = 0
    for row_count, bound, null_share in [
        (9000, 2**20, 0),
        (3000, 3, 0.2),
        (1500, 2**20, 0.5),
        (300, 2**63, 0),
        (40, 1, 1),
        (5, 100, 0),
    ]:
        columns = [
            [None if generator.random() < null_share else draw(bound) for _ in range(row_count)]
            for _, draw in generators
        ]
        table.upsert_rows(pa.table([list(range(first_id, first_id + row_count)), *columns], schema=schema))
        table.delete_rows([first_id + 1])
        first_id += row_count

        _, rows = engine.read_table(table.name, table.schema)

        assert_same_rows(rows, table.scan_rows().to_arrow())


def test_reads_empty_tables_and_unusual_names(client, engine):
    table = create_table(client, prefix="a b+c%é")
    assert table.name in engine.list_tables()
    assert engine.read_table(table.name, table.schema)[1].num_rows == 0
    table.upsert_rows({"id": [1], "value": ["a"]})
    assert engine.read_table(table.name, table.schema)[1].to_pylist() == [{"id": 1, "value": "a"}]
    table.delete_rows([1])
    assert engine.read_table(table.name, table.schema)[1].num_rows == 0
    run_maintenance(table, "compact")
    assert engine.read_table(table.name, table.schema)[1].num_rows == 0


def test_aggregates_in_sql_and_refuses_writes(client, engine):
    if isinstance(engine, PyIceberg):
        pytest.skip("PyIceberg has no SQL")
    table = create_table(client)
    table.upsert_rows({"id": range(1000), "value": ["a"] * 1000})
    table.delete_rows([0, 999])
    name = f"foldlake.main.{table.name}"

    for statement in [f"DELETE FROM {name}", f"INSERT INTO {name} VALUES (0, 'b')", f"DROP TABLE {name}"]:
        with pytest.raises(RuntimeError):
            engine.run_statement(statement)

    assert engine.run_statement(f"SELECT count(*) FROM {name}") == [["998"]]
    assert engine.run_statement(f"SELECT min(id), max(id) FROM {name}") == [["1", "998"]]


def test_keeps_a_loaded_snapshot_beyond_retention(cluster, client):
    table = create_table(client, options={"snapshot_retention": "0s"})
    generator = random.Random(3)
    for _ in range(3):
        commit_random_changes(table, generator, 5000)
    expected_rows = table.scan_rows().to_arrow()
    loaded = open_catalog(cluster, **{"s3.endpoint": get_http_url(cluster, 2)}).load_table(
        ("main", table.name)
    )
    commit_random_changes(table, generator, 5000)
    run_maintenance(table, "compact")
    run_maintenance(table, "expire")

    with pytest.raises(foldlake.FoldlakeError, match="SNAPSHOT_EXPIRED"):
        table.scan_rows(snapshot_id=1).to_arrow()
    assert_same_rows(loaded.scan().to_arrow().cast(table.schema), expected_rows)
    assert max(len(task.delete_files) for task in loaded.scan().plan_files()) == 1
    status, _, body = send_request(cluster, 1, f"/foldlake/{table.table_id}/1/manifest-list.avro")
    assert (status, b"SNAPSHOT_EXPIRED" in body) == (404, True)


def test_serves_the_same_bytes_and_ranges_from_every_gateway(cluster, client):
    table = create_table(client, bucket_count=2)
    generator = random.Random(4)
    for change_count in [100_000, 5000, 10]:
        commit_random_changes(table, generator, change_count, key_count=200_000)
    paths = list_object_paths(open_catalog(cluster).load_table(("main", table.name)))
    assert {path.rpartition(".")[2] for path in paths} == {"json", "avro", "parquet", "puffin"}

    for path in paths:
        status, _, content = send_request(cluster, 0, path)
        size = len(content)
        assert status == 200
        assert send_request(cluster, 1, path)[2] == content
        assert send_request(cluster, 2, path, "HEAD")[1]["Content-Length"] == str(size)
        for text, start, end in [
            ("3-9", 3, 10),
            ("5-", 5, size),
            ("-8", size - 8, size),
            (f"1-{2**63}", 1, size),
        ]:
            status, headers, body = send_request(cluster, 2, path, Range=f"bytes={text}")
            assert (status, headers["Content-Range"]) == (206, f"bytes {start}-{end - 1}/{size}")
            assert body == content[start:end]
        assert send_request(cluster, 2, path, Range=f"bytes={size}-")[0] == 416


def test_refuses_writes_and_objects_outside_a_snapshot(cluster, client, table):
    table.upsert_rows({"id": [1], "value": ["a"]})
    other_table = create_table(client)
    other_table.upsert_rows({"id": [1], "value": ["b"]})
    catalog = open_catalog(cluster)
    data_path = list_object_paths(catalog.load_table(("main", table.name)))[-1]
    prefix, _, name = data_path.rpartition("/")

    for path in [
        "/foldlake/",
        f"{prefix}/",
        f"{prefix}/../1/{name}",
        f"{prefix}%2F{name}",
        data_path.replace(".parquet", ".changelog"),
        data_path.replace(table.table_id, other_table.table_id),
        data_path.replace(table.table_id, "0" * 16),
        f"/foldlake/{table.table_id}/0/{name}",
        f"/foldlake/{table.table_id}/99/{name}",
        "/iceberg/v1/namespaces/main/views",
    ]:
        assert send_request(cluster, 0, path)[0] == 404, path
    for method in ["PUT", "POST", "DELETE"]:
        for path in [data_path, f"/iceberg/v1/namespaces/main/tables/{table.name}"]:
            status, _, body = send_request(cluster, 0, path, method)
            assert (status, b"read-only" in body) == (403, True)
    assert send_request(cluster, 0, data_path)[0] == 200
    assert catalog.list_namespaces() == [("main",)]
    assert catalog.list_namespaces("main") == []
    assert catalog.table_exists(("main", table.name))
    assert not catalog.table_exists("main.missing")
    with pytest.raises(NoSuchTableError, match="missing"):
        catalog.load_table("main.missing")
    with pytest.raises(NoSuchNamespaceError, match="namespace=main"):
        catalog.list_tables("other")


@pytest.mark.parametrize("unit", ["s", "ms"])
def test_refuses_timestamps_that_overflow_microseconds(cluster, client, unit):
    schema = pa.schema([COUNTER_SCHEMA.field("id"), ("time", pa.timestamp(unit))])
    table = create_table(client, schema, bucket_count=1)
    table.upsert_rows(pa.table([[1, 2], [1, 2**62]], schema=schema))
    catalog = open_catalog(cluster)

    with pytest.raises(BadRequestError, match="column=time has a timestamp outside"):
        catalog.load_table(("main", table.name))

    table.delete_rows([2])
    run_maintenance(table, "compact")
    rows = catalog.load_table(("main", table.name)).scan().to_arrow()
    assert rows.cast(schema) == pa.table([[1], [1]], schema=schema)


def test_runs_the_guide(cluster, monkeypatch, capsys):
    monkeypatch.setenv("FOLDLAKE_ENDPOINT", cluster.get_node(0)["endpoint"])
    source = read_examples("using/iceberg.md", "python")

    exec(source.replace("http://127.0.0.1:7403", get_http_url(cluster, 0)), {})

    assert capsys.readouterr().out.splitlines() == re.findall(r"# prints (.*)", source)


def scan_table(cluster, table, condition="true"):
    return open_catalog(cluster).load_table(("main", table.name)).scan(condition).to_arrow().sort_by("id")


@pytest.mark.parametrize(
    ("values", "wide_type", "condition", "expected_ids"),
    [
        (pa.array([5, None], pa.int32()), pa.int64(), "value < 3000000000", [1]),
        (pa.array([0.1, 0.5], pa.float32()), pa.float64(), "value > 0.1", [1, 2]),
        (pa.array([Decimal("1.5"), None], pa.decimal128(2, 1)), pa.decimal128(9, 1), "value < 1000.5", [1]),
    ],
)
def test_filters_widened_column_in_its_new_type(cluster, client, values, wide_type, condition, expected_ids):
    rows = pa.table({"id": [1, 2], "value": values})
    table = create_table(client, rows.schema, bucket_count=1)
    table.upsert_rows(rows)
    table.alter_table(foldlake.widen_column("value", wide_type))
    assert scan_table(cluster, table, condition)["id"].to_pylist() == expected_ids


def test_refuses_column_that_is_named_like_a_field(cluster, client):
    rows = pa.table({"id": [1], "route": [{"stops": 1}], "route.stops": [2]})
    table = create_table(client, rows.schema, bucket_count=1)
    table.upsert_rows(rows)
    with pytest.raises(BadRequestError, match=r"route\.stops"):
        scan_table(cluster, table)
    table.alter_table(foldlake.rename_column("route.stops", "stop_count"))
    assert open_catalog(cluster).load_table(("main", table.name)).schema().find_field("stop_count")


def test_filters_added_column_as_null(cluster, client):
    table = create_table(client, bucket_count=1)
    table.upsert_rows({"id": [1], "value": ["a"]})
    table.alter_table(foldlake.add_column("note", pa.string()))
    table.upsert_rows({"id": [2], "value": ["b"], "note": ["new"]})
    assert scan_table(cluster, table, "note != 'old'")["id"].to_pylist() == [2]


def test_reads_table_after_delete_at_greatest_timestamp(cluster, client):
    schema = pa.schema({"id": pa.int64(), "version": pa.timestamp("ms")})
    options = {"merge_rule": "version", "version_column": "version"}
    table = create_table(client, schema, bucket_count=1, options=options)
    table.upsert_rows(pa.table({"id": [1, 2], "version": [1, 1]}, schema))
    table.delete_rows(pa.table({"id": [1], "version": [2**63 - 1]}, schema))
    run_maintenance(table, "compact")
    assert scan_table(cluster, table)["id"].to_pylist() == [2]


@pytest.mark.parametrize("data_type", [pa.timestamp("s"), pa.timestamp("ms", "UTC")])
def test_reads_rows_beside_deleted_timestamps_that_overflow(client, engine, data_type):
    schema = pa.schema({"version": data_type, "id": pa.int64(), "time": data_type, "value": pa.string()})
    options = {"merge_rule": "version", "version_column": "version"}
    table = create_table(client, schema, bucket_count=2, options=options)
    keys = range(20_001)
    times = [2**62] + [None if key % 3 == 0 else -key for key in keys[1:]]
    table.upsert_rows(pa.table([keys, keys, times, [str(key % 5) for key in keys]], schema))
    table.delete_rows(pa.table({"id": [0, 9000], "version": pa.array([2**63 - 1] * 2, data_type)}))

    for _ in ("with the superseded row", "with the tombstones"):
        expected = table.scan_rows().to_arrow()
        assert_same_rows(engine.read_table(table.name, table.schema)[1], expected)
        assert engine.read_table(table.name, table.schema, "id = 8")[1]["value"].to_pylist() == ["3"]
        assert len(engine.read_table(table.name, table.schema, "time IS NULL")[1]) == 6665
        run_maintenance(table, "compact")
