"""Times the first key lookup on gateways that have just joined a cluster and have nothing cached."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import flight

import foldlake

LAUNCHER = str(Path(__file__).resolve().parent.parent / "bin" / "foldlake")
TABLE = "cold_lookup"
COMMIT_COUNT = 16
PORTS_PER_NODE = 10
NODE_COUNT = 3


def load_table(endpoint: str, row_count: int) -> None:
    """Interleaves the keys of the commits, so that a lookup has to consider every sorted run."""
    client = foldlake.connect(endpoint)
    for commit_index in range(COMMIT_COUNT):
        ids = pa.arange(commit_index, row_count, COMMIT_COUNT)
        rows = pa.table({"id": ids, "text": ids.cast(pa.string()), "amount": pc.multiply(ids, 0.5)})
        if commit_index == 0:
            table = client.create_table(TABLE, rows, primary_key="id", bucket_count=256)
        table.upsert_rows(rows)


def time_lookup(client: flight.FlightClient, key: int) -> float:
    start_time = time.perf_counter()
    command = json.dumps({"op": "lookup", "table": TABLE}).encode()
    writer, reader = client.do_exchange(flight.FlightDescriptor.for_command(command))
    with writer:
        keys = pa.record_batch({"id": pa.array([key], pa.int64())})
        writer.begin(keys.schema)
        writer.write_batch(keys)
        texts = reader.read_chunk().data["text"].to_pylist()
        elapsed_ms = (time.perf_counter() - start_time) * 1000
    if texts != [str(key)]:
        raise AssertionError(f"key={key} returned text={texts}")
    return elapsed_ms


def measure_new_gateway(directory: Path, base_port: int, index: int, idle_seconds: float) -> None:
    port = base_port + PORTS_PER_NODE * (NODE_COUNT + index)
    coordinators = ",".join(f"127.0.0.1:{base_port + PORTS_PER_NODE * node}" for node in range(NODE_COUNT))
    command = [
        LAUNCHER,
        "node",
        f"--id=gateway{index}",
        f"--data-dir={directory}/gateway{index}",
        f"--port={port}",
    ]
    command += [f"--coordinators={coordinators}", "--roles=gateway", "--memory=2g"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as gateway:
        try:
            time.sleep(idle_seconds)
            client = flight.connect(f"grpc://127.0.0.1:{port}")
            first_ms, second_ms = (
                time_lookup(client, 32 * index),
                time_lookup(client, 32 * index + 1),
            )
            print(f"first_lookup_ms={first_ms:.0f} second_lookup_ms={second_ms:.0f}")
        finally:
            gateway.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument(
        "--idle-seconds",
        type=float,
        default=10,
        help="from a gateway's launch to its first lookup",
    )
    parser.add_argument("--base-port", type=int, default=21400)
    parser.add_argument("--data-dir", help="where the temporary directory is created")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        cluster = f"--data-dir={directory}/cluster"
        start_options = [
            f"--nodes={NODE_COUNT}",
            f"--base-port={options.base_port}",
            "--memory=2g",
        ]
        try:
            subprocess.run(
                [LAUNCHER, "cluster", "start", cluster, *start_options],
                check=True,
                capture_output=True,
            )
            load_table(f"grpc://127.0.0.1:{options.base_port}", options.rows)
            for index in range(options.runs):
                measure_new_gateway(Path(directory), options.base_port, index, options.idle_seconds)
        finally:
            subprocess.run([LAUNCHER, "cluster", "stop", cluster], check=False, capture_output=True)


if __name__ == "__main__":
    main()
