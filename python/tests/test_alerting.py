"""Runs examples/alerting through its run.sh, and kills and pauses it while its source changes."""

import json
import os
import random
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pyarrow as pa
import pytest
from conftest import PROJECT_ROOT, Cluster

import foldlake

TIMEOUT_SECONDS = 120
KEY_COUNT = 500


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def generate_shipments(keys: list[int], version: int, carrier: str = "carrier") -> pa.Table:
    generator = random.Random(version)
    return pa.table(
        {
            "shipment_id": keys,
            "customer_id": keys,
            "status": generator.choices(["IN_TRANSIT", "DELIVERED", "EXCEPTION", None], k=len(keys)),
            "carrier": [carrier] * len(keys),
            "eta": pa.array([version + generator.randint(-2, 2) for _ in keys], pa.timestamp("us")),
            "updated_at": pa.array([version] * len(keys), pa.timestamp("us")),
        }
    )


class Example:
    def __init__(self, cluster: Cluster, client: foldlake.Client) -> None:
        rows = generate_shipments(list(range(KEY_COUNT)), 0)
        self.source = client.create_table(f"source_{uuid.uuid4().hex}", rows, "shipment_id", bucket_count=4)
        self.source.upsert_rows(rows)
        self.target = client.create_table(f"late_{self.source.name}", rows, "shipment_id", bucket_count=4)
        self.processes: list[subprocess.Popen[str]] = []
        self.environment = {
            **os.environ,
            "FOLDLAKE_ENDPOINT": ",".join(cluster.get_node(index)["endpoint"] for index in range(3)),
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        }

    def start_job(self, *options: str) -> subprocess.Popen[str]:
        tables = [f"--source={self.source.name}", f"--target={self.target.name}"]
        command = [PROJECT_ROOT / "examples/alerting/run.sh", *tables, *options]
        self.processes.append(
            subprocess.Popen(
                command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
        )
        return self.processes[-1]

    def check_verification(self, expected_status: int, expected_text: str) -> None:
        process = self.start_job("--verify")
        output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
        assert (process.returncode, expected_text in output) == (expected_status, True), output

    def read_position(self) -> dict[str, int | None]:
        return json.loads(self.target.describe_writer("alerting").source_position or "{}")

    def wait_for_catch_up(self) -> None:
        snapshot_id = self.source.upsert_rows([]).snapshot_id
        wait_until(lambda: (self.read_position().get("snapshot_id") or 0) > snapshot_id)


@pytest.fixture
def example(cluster: Cluster, client: foldlake.Client) -> Iterator[Example]:
    example = Example(cluster, client)
    yield example
    for process in example.processes:
        process.kill()
        process.communicate()


def write_traffic(source: foldlake.Table, stop: Event) -> None:
    generator = random.Random(1)
    version = 0
    while not stop.is_set():
        version += 1
        rows = generate_shipments(generator.sample(range(KEY_COUNT), 50), version)
        source.upsert_rows(rows.append_column("_op", [generator.choices("UUUD", k=len(rows))]))


def test_survives_killed_and_paused_jobs_and_a_killed_node(cluster: Cluster, example: Example) -> None:
    stop = Event()
    with ThreadPoolExecutor() as executor:
        traffic = executor.submit(write_traffic, example.source, stop)
        try:
            killed_job = example.start_job()
            example.wait_for_catch_up()
            killed_job.kill()
            paused_job = example.start_job()
            example.wait_for_catch_up()
            paused_job.send_signal(signal.SIGSTOP)
            example.start_job()
            example.wait_for_catch_up()
            paused_job.send_signal(signal.SIGCONT)
            assert "SEQUENCE_" in paused_job.communicate(timeout=TIMEOUT_SECONDS)[0]
            assert paused_job.returncode == 1
            cluster.kill_node(0)
            example.wait_for_catch_up()
            example.check_verification(0, "Verified")
        finally:
            stop.set()
            cluster.start_nodes()
        traffic.result()

    # A replayed change would raise an alert for a version that has raised one before.
    snapshots = example.target.read_changes(0, example.target.describe_table()["snapshot_id"])
    changes = pa.concat_tables(snapshot.rows for snapshot in snapshots).to_pylist()
    alerts = [(row["shipment_id"], row["updated_at"]) for row in changes if row["_kind"].startswith("+")]
    assert len(alerts) == len(set(alerts)) > 0


def test_advances_its_consumer_to_the_last_snapshot_of_an_idle_table(example: Example) -> None:
    example.start_job()
    wait_until(lambda: example.read_position().get("scanned_row_count", 0) is None)
    for version in range(1, 4):
        snapshot_id = example.source.upsert_rows(generate_shipments([1], version)).snapshot_id
        wait_until(lambda: example.read_position()["snapshot_id"] == snapshot_id)  # noqa: B023

    wait_until(lambda: example.source.list_consumers()[example.target.name] == snapshot_id)


def test_resumes_the_initial_scan_after_its_committed_rows(example: Example) -> None:
    rows = generate_shipments(list(range(30_000)), 1, carrier="c" * 1000)
    snapshot_id = example.source.create_tag(example.target.name, example.source.upsert_rows(rows).snapshot_id)
    scanned_rows = pa.Table.from_batches(example.source.scan_rows(snapshot_id=snapshot_id).read_batches())[
        :1234
    ]
    alerts = [
        row
        for row in scanned_rows.to_pylist()
        if row["status"] == "EXCEPTION" or (row["status"] == "IN_TRANSIT" and row["updated_at"] > row["eta"])
    ]
    position = {"table_id": example.source.table_id, "snapshot_id": snapshot_id, "scanned_row_count": 1234}
    example.target.resume_writer("alerting").upsert_rows(alerts, source_position=json.dumps(position))
    example.check_verification(1, "has not finished its initial scan")

    example.start_job()

    wait_until(lambda: not example.source.list_tags())
    example.check_verification(0, "Verified")


def test_verification_reports_a_missing_and_a_changed_alert(example: Example) -> None:
    example.check_verification(0, "Verified")
    alert = example.target.scan_rows().to_arrow().to_pylist()[0]
    example.target.delete_rows([alert["shipment_id"]])
    example.check_verification(1, "'missing'")
    example.target.upsert_rows([{**alert, "carrier": "other"}])
    example.check_verification(1, "'unexpected'")


def test_refuses_a_target_with_rows_that_the_job_did_not_write(example: Example) -> None:
    example.target.upsert_rows(generate_shipments([KEY_COUNT], 0))

    example.check_verification(1, "has rows, but no position")


def test_refuses_a_column_that_was_replaced_after_its_position(example: Example) -> None:
    example.check_verification(0, "Verified")
    example.source.alter_table(foldlake.drop_column("status"), foldlake.add_column("status", "string"))

    assert "SCHEMA_CHANGED" in example.start_job().communicate(timeout=30)[0]


@pytest.mark.parametrize(
    "change", [foldlake.drop_column("status"), foldlake.rename_column("status", "former")]
)
def test_refuses_a_column_that_was_replaced_while_it_ran(example: Example, change: dict[str, str]) -> None:
    job = example.start_job()
    wait_until(lambda: example.read_position().get("scanned_row_count", 0) is None)
    example.source.alter_table(change, foldlake.add_column("status", "string"))
    example.source.upsert_rows([])

    assert "SCHEMA_CHANGED" in job.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert "SCHEMA_CHANGED" in example.start_job().communicate(timeout=60)[0]
