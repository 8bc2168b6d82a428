"""`foldlake import` and `export`, checked against files and tables that pyarrow writes and reads."""

import datetime
import re
import signal
import subprocess
import sys
import time
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet
import pytest
from conftest import PROJECT_ROOT


def read_rows(table):
    return table.scan_rows().to_arrow().sort_by("id")


def build_rows_of_every_type():
    texts = ["", None, "=1+1", "'@x", 'a,"b"\r\nc;', " NULL ", "é😀", " x ", "\0|"]
    count = len(texts)

    def repeat_values(values, data_type):
        return pa.array((values * count)[:count], data_type)

    return pa.table(
        {
            "id": range(count),
            " text, or, not": texts,
            "flag": repeat_values([True, False, None], pa.bool_()),
            "tiny": repeat_values([-128, 127, None], pa.int8()),
            "large": repeat_values([-(2**63), 2**63 - 1], pa.int64()),
            "single": repeat_values([0.1, float("-inf"), 3.4028235e38, 1e-45], pa.float32()),
            "double": repeat_values([1.234, 5e-324, -sys.float_info.max, 2.0**63, None], pa.float64()),
            "wide": repeat_values([Decimal("-12345678901234567890.123"), None], pa.decimal128(30, 3)),
            "bytes": repeat_values([b"", b"\xfb\xff", None], pa.binary()),
            "day": repeat_values([datetime.date(1, 1, 1), datetime.date(2027, 2, 1)], pa.date32()),
            "local": repeat_values([0, -1, None], pa.timestamp("s")),
            "zoned": repeat_values([1, 1_800_000_000_123_456], pa.timestamp("us", "Europe/Dublin")),
            "precise": repeat_values([-1, 1_800_000_000_123_456_789], pa.timestamp("ns", "UTC")),
            "widest": repeat_values([10**38 - 1, 1 - 10**38], pa.decimal128(38, 0)),
            "fraction": repeat_values([Decimal("-1e-18"), Decimal("0." + "9" * 18)], pa.decimal128(18, 18)),
            "last_day": repeat_values([-(2**31), 2**31 - 1], pa.date32()),
            "last_s": repeat_values([-(2**53), 2**53], pa.timestamp("s", "UTC")),
            **{
                f"last_{unit}_{zone}": repeat_values([-(2**63), 2**63 - 1], pa.timestamp(unit, zone))
                for unit in ("ms", "us", "ns")
                for zone in (None, "CET")
            },
        }
    )


@pytest.mark.parametrize("extension", ["csv", "jsonl", "parquet"])
def test_restores_every_value_from_an_export(client, run_command, extension):
    rows = build_rows_of_every_type()
    client.create_table(f"source_{extension}", rows, "id").upsert_rows(rows)
    target = client.create_table(f"target_{extension}", rows, "id")
    file_name = f"it's [all]*.{extension}"

    assert run_command("export", f"source_{extension}", file_name).stderr == ""
    assert run_command("import", target.name, file_name).stderr == ""

    assert read_rows(target).cast(rows.schema).equals(rows)


def test_restores_blank_rows_and_outer_spaces_from_csv(client, run_command):
    rows = pa.table({"id": ["", " ", " x "], " value": [None, " ", " y "]})
    client.create_table("blank_source", rows, "id").upsert_rows(rows)
    target = client.create_table("blank_target", rows, "id")

    assert run_command("export", "blank_source", "rows.csv").stderr == ""
    assert run_command("import", "blank_target", "rows.csv").stderr == ""

    assert read_rows(target).to_pylist() == rows.to_pylist()


@pytest.mark.parametrize("extension", ["csv", "parquet"])
def test_refuses_to_export_seconds_that_the_format_cannot_hold(client, run_command, tmp_path, extension):
    rows = pa.table({"id": [1], "value": pa.array([2**63 - 1], pa.timestamp("s"))})
    client.create_table(f"seconds_{extension}", rows, "id").upsert_rows(rows)

    result = run_command("export", f"seconds_{extension}", f"rows.{extension}")

    assert "INVALID_ARGUMENT: column=value has value=9223372036854775807 seconds" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_creates_a_table_from_parquet_and_keeps_an_existing_file(client, run_command, tmp_path):
    rows = pa.table({"ID": range(40_000), "charge": [Decimal("1.50")] * 40_000})
    pyarrow.parquet.write_table(rows, tmp_path / "rows.parquet")

    assert run_command("import", "created", "rows.parquet", "--primary-key", "id").returncode == 0
    assert "--overwrite" in run_command("export", "created", "rows.parquet").stderr
    assert (
        run_command("export", "created", "rows.parquet", "--overwrite", "--filter", "id < 3").returncode == 0
    )

    assert len(read_rows(client.open_table("created"))) == 40_000
    assert pyarrow.parquet.read_table(tmp_path / "rows.parquet").sort_by("id").to_pylist() == [
        {"id": key, "charge": Decimal("1.50")} for key in range(3)
    ]


def test_says_which_lines_are_committed_after_a_bad_value(run_command, table, tmp_path):
    (tmp_path / "rows.csv").write_text(
        "id,value\n" + "".join(f"{key},a\n" for key in range(90_000)) + "x,a\n"
    )

    result = run_command("import", table.name, "rows.csv")

    assert result.returncode == 1
    assert "line=90002 column=id value='x'" in result.stderr
    assert "The first 65536 rows, through line 65537, are committed. No later row is." in result.stderr
    assert read_rows(table)["id"].to_pylist() == list(range(65_536))


def test_applies_deletes_and_refuses_a_missing_column(run_command, table, tmp_path):
    (tmp_path / "changes.jsonl").write_text('{"id": 1, "value": "a"}\n{"id": 2}\n{"id": 1, "_op": "D"}\n')
    (tmp_path / "keys.csv").write_text("id\n2\n")

    assert run_command("import", table.name, "changes.jsonl").returncode == 0
    result = run_command("import", table.name, "keys.csv")

    assert "value" in result.stderr and "No row was committed." in result.stderr
    assert read_rows(table).to_pylist() == [{"id": 2, "value": None}]


def test_does_not_advise_repeating_a_failed_import_into_a_sum(client, run_command, tmp_path):
    options = {"merge_rule": "aggregation", "aggregate.total": "sum"}
    table = client.create_table("failed_sums", {"id": [0], "total": [0]}, "id", options=options)
    (tmp_path / "rows.csv").write_text("id,total\n" + "1,1\n" * 70_000 + "1,text\n")

    message = run_command("import", table.name, "rows.csv").stderr

    assert f"The first {table.get_row(1)['total']} rows" in message
    assert "The table sums its rows, so import only the remaining ones." in message


def test_names_exactly_the_committed_rows_after_an_interruption(client, cluster, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("id,total\n" + "1,1\n" * 10_000_000)
    options = {"merge_rule": "aggregation", "aggregate.total": "sum"}
    endpoint = cluster.get_node(0)["endpoint"]
    for index in range(3):
        table = client.create_table(f"interrupted_{index}", {"id": [0], "total": [0]}, "id", options=options)
        command = [PROJECT_ROOT / "bin/foldlake", "import", table.name, path, "--endpoint", endpoint]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            while table.get_row(1) is None and process.poll() is None:
                time.sleep(0.01)
            process.send_signal(signal.SIGTERM)
            message = process.communicate()[1]

        # The import can finish before the signal arrives.
        match = re.search(r"The first (\d+) rows, through line \d+, are committed. No later row is.", message)
        assert match or message == ""
        assert "Exception" not in message
        assert table.get_row(1)["total"] == (int(match[1]) if match else 10_000_000)
