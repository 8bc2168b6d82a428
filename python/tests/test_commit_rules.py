"""Repetitions, takeovers, restores and commit times through a real gateway."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake


def test_refuses_a_repetition_with_an_added_delete_of_key_zero(table):
    table.open_writer("job").upsert_rows([{"id": 1, "value": "a"}])
    table.alter_table(foldlake.add_column("other", "string"))
    with pytest.raises(foldlake.SequenceError, match="SEQUENCE_REUSED"):
        table.open_writer("job", 1).upsert_rows({"id": [1, 0], "value": ["a", None], "_op": ["U", "D"]})


@pytest.mark.parametrize("merge_rule", ["partial_update", "aggregation"])
def test_repeats_partial_deletes_with_other_columns(client, table, merge_rule):
    options = {"merge_rule": merge_rule}
    partial = client.create_table(f"{table.name}_partial", table.schema, "id", options=options)
    partial.open_writer("job").delete_rows([1])
    assert partial.open_writer("job", 1).upsert_rows({"id": [1], "value": ["a"], "_op": ["D"]}).is_duplicate
    with pytest.raises(foldlake.SequenceError, match="SEQUENCE_REUSED"):
        partial.open_writer("job", 1).delete_rows([2])


@pytest.mark.parametrize("new_type", ["string", "int64"])
@pytest.mark.parametrize("removal", [foldlake.drop_column("value"), foldlake.rename_column("value", "old")])
def test_repeats_a_commit_after_the_name_of_its_column_is_reused(table, removal, new_type):
    rows = pa.table({"id": [1], "value": pa.array(["a"]).dictionary_encode()})
    table.open_writer("job").upsert_rows(rows)
    table.alter_table(removal, foldlake.add_column("value", new_type))
    assert table.open_writer("job", 1).upsert_rows(rows).is_duplicate
    with pytest.raises(foldlake.SequenceError, match="SEQUENCE_REUSED"):
        table.open_writer("job", 1).upsert_rows(pa.table({"id": [1], "value": ["b"]}))


def test_fences_a_single_commit_without_an_epoch(cluster, table):
    table.resume_writer("job")
    command = {"op": "commit", "table": table.name, "writer_id": "job", "sequence": 2}
    descriptor = flight.FlightDescriptor.for_command(json.dumps(command))
    with flight.connect(cluster.get_node(0)["endpoint"]) as connection:
        writer, _ = connection.do_put(descriptor, table.schema)
        writer.write_metadata(pa.py_buffer(b'{"commit": true}'))
        with pytest.raises(pa.ArrowInvalid, match="SEQUENCE_REUSED"):
            writer.close()
    assert not table.open_writer("job").upsert_rows([{"id": 1, "value": "a"}]).is_duplicate


def test_restores_small_rows_over_large_ones(client, table):
    grown = client.create_table(f"{table.name}_grown", table.schema, "id", bucket_count=1)
    target_id = grown.upsert_rows({"id": list(range(7000)), "value": ["a"] * 7000}).snapshot_id
    for first_id in range(0, 7000, 500):
        grown.upsert_rows({"id": list(range(first_id, first_id + 500)), "value": ["b" * 20_000] * 500})
    grown.restore_table(snapshot_id=target_id)
    assert grown.scan_rows().to_arrow()["value"].to_pylist() == ["a"] * 7000
    grown.drop_table()


def test_keeps_the_snapshot_of_a_lookup_batch_whose_reader_pauses(cluster, client, table):
    options = {"snapshot_retention": "1s"}
    wide = client.create_table(f"{table.name}_wide", table.schema, "id", options=options)
    wide.upsert_rows([{"id": 1, "value": "a" * 800}])
    keys = pa.table({"id": [1] * 100_000})
    descriptor = flight.FlightDescriptor.for_command(json.dumps({"op": "lookup", "table": wide.name}))
    with flight.connect(cluster.get_node(0)["endpoint"]) as connection:
        writer, reader = connection.do_exchange(descriptor, flight.FlightCallOptions(timeout=120))
        writer.begin(keys.schema)
        writer.write_table(keys)
        writer.done_writing()
        row_count = reader.read_chunk().data.num_rows
        wide.upsert_rows([{"id": 1, "value": "b"}])
        time.sleep(1.2)
        expiry = json.dumps({"table": wide.name, "task": "expire"}).encode()
        list(connection.do_action(flight.Action("run_maintenance", expiry)))
        assert row_count + sum(chunk.data.num_rows for chunk in reader) == len(keys)
        writer.close()


@contextmanager
def insert_continuously(table):
    table.upsert_rows([{"id": 0, "value": "a"}])
    is_stopped = threading.Event()

    def insert_rows():
        for key in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(1)):
            table.upsert_rows([{"id": key, "value": "a"}])

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(insert_rows)
        try:
            yield
        finally:
            is_stopped.set()
            writer.result()


def assert_count_is_that_of_now(client, table, source, query_count):
    with insert_continuously(table):
        for _ in range(query_count):
            row = client.run_query(f"SELECT now() AS instant, count(*) AS n FROM {source}").to_pylist()[0]
            later = client.run_query(f"SELECT count(*) FROM at_time('{table.name}', ?)", [row["instant"]])
            assert later[0][0].as_py() == row["n"]


@pytest.mark.parametrize("source", ["at_time('{}', now())", "changes('{}', 0, now())"])
def test_reads_every_commit_up_to_now(client, table, source):
    assert_count_is_that_of_now(client, table, source.format(table.name), 10)


def test_reads_the_latest_snapshot_as_of_now(client, table):
    assert_count_is_that_of_now(client, table, table.name, 200)


def test_ends_changes_without_an_end_at_now(client, table):
    assert_count_is_that_of_now(client, table, f"changes('{table.name}', 0, NULL)", 50)
