"""Takeovers of a writer id, and repetitions of its commits after a restart."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pyarrow as pa
import pytest
from pyarrow import flight

import foldlake


def read_rows(table):
    return table.scan_rows().to_arrow().sort_by("id").to_pylist()


@pytest.mark.parametrize("open_method", ["resume_writer", "open_writer"])
def test_fences_a_former_instance_that_repeats_its_position(table, open_method):
    former = getattr(table, open_method)("job")
    former.commit_position("1")
    successor = table.resume_writer("job")

    with pytest.raises(foldlake.SequenceError, match=r"SEQUENCE_REUSED.*resume_writer"):
        former.commit_position("1")
    with pytest.raises(foldlake.SequenceError):
        former.upsert_rows([{"id": 1, "value": "former"}], source_position="2")

    assert successor.source_position == "1"
    successor.upsert_rows([{"id": 2, "value": "successor"}], source_position="2")
    assert read_rows(table) == [{"id": 2, "value": "successor"}]


def test_takes_over_from_an_instance_that_always_has_a_commit_in_flight(cluster, table):
    is_running = Event()

    def commit_until_fenced():
        """Pipelines commits on one stream, and returns the last position that was acknowledged."""
        command = table.encode_request(op="commit_stream", writer_id="job", sequence=1)
        acknowledged_count = 0
        with flight.connect(cluster.get_node(1)["endpoint"]) as connection:
            writer, replies = connection.do_put(flight.FlightDescriptor.for_command(command), table.schema)
            with pytest.raises(pa.ArrowException, match="SEQUENCE_REUSED"), writer:
                for position in range(1, 2000):
                    rows = pa.record_batch({"id": [position], "value": ["former"]}, table.schema)
                    marker = json.dumps({"commit": True, "source_position": str(position)})
                    writer.write_with_metadata(rows, pa.py_buffer(marker.encode()))
                    if position > 8:
                        acknowledged_count += replies.read() is not None
                        is_running.set()
        return acknowledged_count

    with ThreadPoolExecutor() as executor:
        former = executor.submit(commit_until_fenced)
        assert is_running.wait(60)
        position = int(table.resume_writer("job").source_position)
        assert former.result() <= position

    assert [row["id"] for row in read_rows(table)] == list(range(1, position + 1))


def test_takes_over_after_the_column_count_has_doubled(table):
    table.alter_table(*(foldlake.add_column(name, "int8") for name in "abc"))
    assert table.resume_writer("job").next_sequence == 2


@pytest.fixture
def narrowed_table(client, table):
    """Return a new handle, after the first commit of `loader` and the drop of one of its columns."""
    table.alter_table(foldlake.add_column("weight", "double"))
    table.open_writer("loader").upsert_rows([{"id": 1, "value": "a", "weight": 1.5}])
    table.alter_table(foldlake.drop_column("value"))
    table.upsert_rows([{"id": 1, "weight": 9.0}])
    return client.open_table(table.name)


@pytest.mark.parametrize("dropped_values", [{}, {"value": "a"}])
def test_repeats_a_commit_with_or_without_a_dropped_column(narrowed_table, dropped_values):
    writer = narrowed_table.open_writer("loader", 1)
    for other_row in [{"id": 1, "weight": 2.5}, {"id": 2, "weight": 1.5}, {"id": 1, "weight": None}]:
        with pytest.raises(foldlake.SequenceError, match="SEQUENCE_REUSED"):
            writer.upsert_rows([other_row | dropped_values])

    assert writer.upsert_rows([{"id": 1, "weight": 1.5} | dropped_values]).is_duplicate

    with pytest.raises(foldlake.InvalidArgumentError, match="column=value"):
        writer.upsert_rows([{"id": 2, "value": "b", "weight": 2.0}])
    writer.upsert_rows([{"id": 2, "weight": 2.0}])
    assert read_rows(narrowed_table) == [{"id": 1, "weight": 9.0}, {"id": 2, "weight": 2.0}]


def test_repeats_a_commit_under_the_former_name_of_a_column(client, table):
    table.open_writer("loader").upsert_rows([{"id": 1, "value": "a"}])
    table.alter_table(foldlake.rename_column("value", "status"))
    writer = client.open_table(table.name).open_writer("loader", 1)
    assert writer.upsert_rows([{"id": 1, "value": "a"}]).is_duplicate


@pytest.mark.parametrize("writer_id", ["", None])
def test_refuses_a_writer_without_an_id(table, writer_id):
    with pytest.raises(foldlake.InvalidArgumentError, match="writer_id"):
        table.open_writer(writer_id, 1)


def test_commits_after_the_table_has_forgotten_the_pooled_writer(client, table):
    table.alter_table(options={"writer_retention": "1s"})
    table.upsert_rows([{"id": 1, "value": "a"}])
    writer_id = table._idle_writers[0].writer_id
    other_table = client.open_table(table.name)
    deadline = time.monotonic() + 120
    while table.describe_writer(writer_id).sequence > 0:
        assert time.monotonic() < deadline
        other_table.upsert_rows([{"id": 2, "value": "a"}])

    table.upsert_rows(pa.table({"id": [1], "value": ["b"]}).to_reader())

    assert table.get_row(1)["value"] == "b"
