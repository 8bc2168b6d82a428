"""Iceberg clients behind one interface. Spark and Trino run as child processes; see tests/engine/."""

import json
import os
import subprocess
from datetime import date, datetime, time
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
from conftest import PROJECT_ROOT
from pyiceberg.catalog.rest import RestCatalog

# The catalog hands out an endpoint, a region and credentials. This stops the one remaining lookup.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

NULL_COLLECTIONS_WAIVER = {"header.X-Foldlake-Allow-Null-Collections": "true"}


def get_http_url(cluster, node_index):
    return f"http://127.0.0.1:{cluster.base_port + 10 * node_index + 3}"


def open_catalog(cluster, node_index=0, **properties):
    return RestCatalog("foldlake", uri=f"{get_http_url(cluster, node_index)}/iceberg", **properties)


class PyIceberg:
    """Loads tables from one gateway and reads their files from another."""

    has_nanoseconds = True
    has_times = True

    def __init__(self, cluster):
        self.catalog = open_catalog(cluster, **{"s3.endpoint": get_http_url(cluster, 1)})

    def list_tables(self):
        return [name for _, name in self.catalog.list_tables("main")]

    def read_table(self, name, schema, condition=None):
        """Return the snapshot id, and its rows in the types of `schema`."""
        table = self.catalog.load_table(("main", name))
        rows = table.scan(condition or "true").to_arrow()
        return table.metadata.current_snapshot_id or 0, rows.cast(schema)

    def close(self):
        pass


def parse_value(text, data_type):
    if text is None or pa.types.is_string(data_type):
        return text
    if pa.types.is_timestamp(data_type):
        # The fraction is parsed apart, since a datetime has no nanoseconds.
        seconds, _, fraction = text.removesuffix("Z").removesuffix(" UTC").partition(".")
        elapsed = datetime.fromisoformat(seconds) - datetime(1970, 1, 1)
        nanoseconds = int(elapsed.total_seconds()) * 10**9 + int(fraction.ljust(9, "0"))
        count, remainder = divmod(
            nanoseconds, {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}[data_type.unit]
        )
        assert remainder == 0
        return count
    parsers = {
        pa.types.is_boolean: json.loads,
        pa.types.is_integer: int,
        pa.types.is_floating: float,
        pa.types.is_decimal: Decimal,
        pa.types.is_binary: bytes.fromhex,
        pa.types.is_date: date.fromisoformat,
        pa.types.is_time: time.fromisoformat,
        pa.uuid().equals: lambda text: UUID(text).bytes,
    }
    return next(parse for accepts, parse in parsers.items() if accepts(data_type))(text)


class SqlEngine:
    """Sends a statement per line, and gets a line of JSON with its rows as text or an error."""

    def __init__(self, cluster, name):
        self.name = name
        self.has_nanoseconds = self.has_times = name == "trino"
        module = PROJECT_ROOT / "tests/engine" / name
        self.process = subprocess.Popen(
            [
                f"{os.environ['JAVA_HOME']}/bin/java",
                f"@{module / 'jvm.options'}",
                "-cp",
                f"{module / 'target/classes'}:{(module / 'target/classpath.txt').read_text()}",
                f"io.foldlake.engines.{name}.QueryRunner",
                get_http_url(cluster, 0),
            ],
            cwd=module / "target",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def run_statement(self, statement):
        print(statement, file=self.process.stdin, flush=True)
        response = json.loads(self.process.stdout.readline())
        if "error" in response:
            raise RuntimeError(response["error"])
        return response["rows"]

    def list_tables(self):
        return [
            row[1 if self.name == "spark" else 0]
            for row in self.run_statement("SHOW TABLES IN foldlake.main")
        ]

    def read_table(self, name, schema, condition=None):
        """Return the snapshot id, from the path of a data file, and its rows in the types of `schema`."""
        quote, path = ("`", "_file") if self.name == "spark" else ('"', '"$path"')
        rows = self.run_statement(
            f"SELECT *, {path} FROM foldlake.main.{quote}{name}{quote} WHERE {condition or 'true'}"
        )
        columns = [
            [parse_value(row[index], field.type) for row in rows] for index, field in enumerate(schema)
        ]
        (snapshot_id,) = {int(row[-1].split("/")[-2]) for row in rows} or {None}
        return snapshot_id, pa.table(columns, schema=schema)

    def close(self):
        self.process.kill()
        self.process.wait()


def start_engine(cluster, name):
    return PyIceberg(cluster) if name == "pyiceberg" else SqlEngine(cluster, name)
