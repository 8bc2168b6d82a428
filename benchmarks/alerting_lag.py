"""Measures how far the table of examples/alerting is behind its source."""

import bisect
import json
import os
import subprocess
import time
from pathlib import Path

import foldlake

RUN_SCRIPT = Path(__file__).resolve().parents[1] / "examples" / "alerting" / "run.sh"
TARGET_NAME = "late_shipments"
POLL_SECONDS = 0.02


def measure_lags(endpoints: list[str], source_name: str, duration_seconds: float) -> list[float]:
    """Return the seconds from each source snapshot's timestamp until a client sees the job reach it.

    The measurement starts when the job has caught up, and ends with its verification. The cluster must share
    this machine's clock, and keep snapshots for `duration_seconds`.
    """
    command = [str(RUN_SCRIPT), f"--source={source_name}", f"--target={TARGET_NAME}"]
    environment = {**os.environ, "FOLDLAKE_ENDPOINT": ",".join(endpoints)}
    with (
        foldlake.connect(endpoints) as client,
        subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as job,
    ):
        try:
            assert job.stdout is not None
            job.stdout.readline()  # The job has created its table.
            source, target = client.open_table(source_name), client.open_table(TARGET_NAME)
            positions: list[int] = []
            times: list[float] = []

            def wait_for_latest_snapshot() -> int:
                snapshot_id: int = source.describe_table()["snapshot_id"]
                while True:
                    if job.poll() is not None:
                        raise RuntimeError(f"the job ended with status={job.returncode}")
                    position = json.loads(target.describe_writer("alerting").source_position or "{}")
                    if position["scanned_row_count"] is None:
                        positions.append(position["snapshot_id"])
                        times.append(time.time())
                        if positions[-1] >= snapshot_id:
                            return snapshot_id
                    time.sleep(POLL_SECONDS)

            # The first wait covers the initial scan, and the others the changes that arrived meanwhile.
            first_id = last_id = [wait_for_latest_snapshot() for _ in range(3)][-1]
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                last_id = wait_for_latest_snapshot()
            snapshots = client.run_query(
                f"SELECT snapshot_id, epoch(committed_at) AS seconds FROM snapshots('{source_name}')"
                f" WHERE snapshot_id > {first_id} AND snapshot_id <= {last_id}"
            ).to_pylist()
            subprocess.run([*command, "--verify"], env=environment, check=True)
        finally:
            job.terminate()
    return [times[bisect.bisect_left(positions, row["snapshot_id"])] - row["seconds"] for row in snapshots]
