"""A scan that continues as a stream, pins, bucket scans and query parameters."""

import datetime
import decimal
import uuid

import pytest
from conftest import expire_snapshots

import foldlake

SHORT_RETENTION = {"snapshot_retention": "1ms", "changelog_retention": "1ms"}


@pytest.fixture
def expiring_table(client):
    rows = {"id": range(100), "value": ["first"] * 100}
    table = client.create_table(
        f"test_{uuid.uuid4().hex}", rows, "id", bucket_count=4, options=SHORT_RETENTION
    )
    table.upsert_rows(rows)
    return table


def fold_rows(rows, values):
    for row in rows.to_pylist():
        if row["_kind"].startswith("+"):
            assert row["id"] not in values
            values[row["id"]] = row["value"]
        else:
            assert values.pop(row["id"]) == row["value"]


def test_resumes_after_every_batch_and_after_its_snapshot_expires(expiring_table):
    table = expiring_table
    selection = {"columns": ["id", "value"], "filters": [("id", ">=", 10)]}
    first_position = position = table.follow_rows("job", **selection).position
    table.upsert_rows({"id": range(50, 150), "value": ["second"] * 100})
    table.delete_rows(range(20))
    expected = {row["id"]: row["value"] for row in table.scan_rows(**selection).to_arrow().to_pylist()}
    end = table.alter_table(foldlake.rename_column("value", "text"))
    expire_snapshots(table, "earliest_snapshot_id", end)

    values = {}
    schemas = set()
    while not position.endswith(f":changes:{end}:0"):
        batch = next(iter(table.follow_rows("job", position, **selection)))
        schemas.add(batch.rows.schema)
        # Three rows of a first batch give a position as the Java client can issue it.
        is_partial = position.endswith(":0") and len(batch.rows) > 3
        fold_rows(batch.rows[:3] if is_partial else batch.rows, values)
        position = position[:-1] + "3" if is_partial else batch.position

    assert values == expected
    assert len(schemas) == 1
    assert table.follow_rows("job", position, **selection).position == position
    with pytest.raises(foldlake.SnapshotExpiredError):
        table.follow_rows("job", first_position, **selection)


def test_an_expired_consumer_keeps_no_snapshot(expiring_table):
    position = expiring_table.follow_rows("job").position
    expiring_table.alter_table(options={"consumer_max_lag": "1ms"})
    expire_snapshots(expiring_table, "earliest_after_snapshot_id", 2)

    with pytest.raises(foldlake.SnapshotExpiredError):
        expiring_table.scan_rows(snapshot_id=1)
    with pytest.raises(foldlake.SnapshotExpiredError):
        expiring_table.follow_rows("job", position)


def test_a_refused_follower_creates_no_consumer(table, expiring_table):
    for arguments in ({"columns": ["absent"]}, {"buckets": [4]}, {"position": "12"}):
        with pytest.raises(foldlake.InvalidArgumentError):
            table.follow_rows("job", **arguments)
    with pytest.raises(foldlake.TableNotFoundError):
        table.follow_rows("job", expiring_table.follow_rows("job").position)

    assert table.list_consumers() == {}


def test_pinned_snapshot_is_scanned_by_buckets(expiring_table):
    expiring_table.pin_snapshot("export", 1)
    expiring_table.delete_rows(range(100))
    expire_snapshots(expiring_table, "earliest_snapshot_id", 3)
    assert expiring_table.describe_table()["earliest_after_snapshot_id"] <= 1

    parts = [
        expiring_table.scan_rows(snapshot_id=1, buckets=part).to_arrow() for part in ([], [3], [2, 0, 1])
    ]

    assert sorted(key for part in parts for key in part["id"].to_pylist()) == list(range(100))
    assert 0 == len(parts[0]) < len(parts[1])
    expiring_table.unpin_snapshot("export")


def test_query_parameters_keep_their_values(client):
    time = datetime.datetime(2027, 1, 7, 4, 30, 0, 123456, datetime.timezone.utc)
    values = [2**63 - 1, "' OR true --" * 30, None, decimal.Decimal("1.10"), b"\xff", time, time.date(), 0.1]

    row = client.run_query("SELECT " + ", ".join("?" * len(values)), values)

    assert [column[0].as_py() for column in row.columns] == values
    for parameters in ([], [1, 2], "1", [object()]):
        with pytest.raises(foldlake.InvalidArgumentError):
            client.run_query("SELECT ?", parameters)
