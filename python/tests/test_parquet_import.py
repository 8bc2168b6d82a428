"""`foldlake import` of every type and encoding in Parquet files that pyarrow, pandas and DuckDB write."""

import datetime
import random
import uuid
from decimal import Decimal

import duckdb
import pandas
import pyarrow as pa
import pyarrow.parquet
import pytest

NOON = datetime.datetime(2026, 7, 1, 12)
LONGS = [-(2**63), 2**63 - 1, None]
IDENTIFIER = uuid.UUID("855a3104-b672-4349-add2-e4a75d76247a")
CODECS = ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]
INTEGER_ENCODINGS = ["PLAIN", "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"]
FIXED_ENCODINGS = ["PLAIN", "DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"]


@pytest.fixture
def import_file(client, run_command):
    def run(schema=None):
        """Import rows.parquet into a new table, and return the command's errors and the table's rows."""
        name = f"parquet_{uuid.uuid4().hex}"
        if schema is not None:
            client.create_table(name, pa.schema({"id": pa.int64(), **schema}), "id")
        result = run_command("import", name, "rows.parquet", "--primary-key", "id")
        assert (result.returncode == 0) == (result.stderr == "")
        if schema is None and result.stderr:
            assert name not in client.list_tables()
            return result.stderr, None
        return result.stderr, client.open_table(name).scan_rows().to_arrow().sort_by("id").drop("id")

    return run


def write_columns(directory, columns, **options):
    row_count = len(next(iter(columns.values())))
    rows = pa.table({"id": range(row_count), **columns})
    pyarrow.parquet.write_table(rows, directory / "rows.parquet", **options)


def build_decimals(data_type):
    largest = Decimal(f"{'9' * data_type.precision}e-{data_type.scale}")
    return pa.array([largest.copy_negate(), largest, None], data_type)


def test_creates_a_column_that_holds_the_limits_of_each_type(import_file, tmp_path):
    unchanged = {
        **{
            f"int{width}": pa.array([-(2 ** (width - 1)), 2 ** (width - 1) - 1, None], f"int{width}")
            for width in (8, 16, 32, 64)
        },
        **{f"local_{unit}": pa.array(LONGS, pa.timestamp(unit)) for unit in ("ms", "us", "ns")},
        **{f"zoned_{unit}": pa.array(LONGS, pa.timestamp(unit, "UTC")) for unit in ("ms", "us", "ns")},
        **{f"decimal{digits}": build_decimals(pa.decimal128(digits, 1)) for digits in (1, 9, 18, 19, 38)},
        "day": pa.array([-(2**31), 2**31 - 1, None], pa.date32()),
        "a.b": pa.array(["", "é\0😀", None]),
    }
    converted = {
        **{
            f"uint{width}": (pa.array([0, 2**width - 1, None], f"uint{width}"), target)
            for width, target in {8: "int16", 16: "int32", 32: "int64", 64: pa.decimal128(20, 0)}.items()
        },
        "half": (pa.array([65504.0, -(2.0**-24), None], pa.float16()), pa.float32()),
        "narrow": (build_decimals(pa.decimal32(9, 2)), pa.decimal128(9, 2)),
        "wide": (build_decimals(pa.decimal256(76, 2)), pa.string()),
        "nulls": (pa.nulls(3), pa.string()),
        "fixed": (pa.array([b"\0\xff", b"ab", None], pa.binary(2)), pa.binary()),
        "millis": (pa.array([0, 86_399_999, None], pa.time32("ms")), pa.time64("us")),
        "uuid": (pa.array([IDENTIFIER.bytes, None, None], pa.uuid()), pa.uuid()),
        "json": (pa.array(["{}", "1.10", None], pa.json_()), pa.string()),
    }
    texts = {
        "nanos": (pa.array([0, 1, None], pa.time64("ns")), ["00:00:00", "00:00:00.000000001", None]),
    }
    expected = {
        **unchanged,
        **{name: values.cast(target) for name, (values, target) in converted.items()},
        **{name: pa.array(values) for name, (_, values) in texts.items()},
    }
    sources = unchanged | {name: values for name, (values, _) in (converted | texts).items()}
    write_columns(tmp_path, sources, store_decimal_as_integer=True)

    errors, rows = import_file()

    assert errors == ""
    assert [name for name in expected if not rows[name].combine_chunks().equals(expected[name])] == []


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_reads_every_encoding_and_codec(import_file, tmp_path, page_version):
    generator = random.Random(1)
    kinds = [
        (pa.bool_(), lambda: generator.random() < 0.5, ["PLAIN", "RLE"]),
        (pa.int32(), lambda: generator.getrandbits(32) - 2**31, INTEGER_ENCODINGS),
        (pa.int64(), lambda: generator.getrandbits(64) - 2**63, INTEGER_ENCODINGS),
        (pa.float32(), generator.random, ["PLAIN", "BYTE_STREAM_SPLIT"]),
        (pa.float64(), generator.random, ["PLAIN", "BYTE_STREAM_SPLIT"]),
        (pa.decimal128(5, 0), lambda: generator.randint(-99_999, 99_999), FIXED_ENCODINGS),
        (pa.decimal128(38, 0), lambda: generator.getrandbits(126) - 2**125, FIXED_ENCODINGS),
        (
            pa.string(),
            lambda: "é" * generator.randrange(4) + str(generator.randrange(100)),
            ["PLAIN", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"],
        ),
    ]
    columns, encodings = {}, {}
    for data_type, generate_value, names in kinds:
        values = [generate_value() if generator.random() < 0.9 else None for _ in range(20_000)]
        for encoding in [*names, None]:
            name = f"column{len(columns)}"
            columns[name] = pa.array(values, data_type)
            encodings |= {name: encoding} if encoding else {}
    write_columns(
        tmp_path,
        columns,
        use_dictionary=[name for name in columns if name not in encodings],
        column_encoding=encodings,
        compression={name: CODECS[index % len(CODECS)] for index, name in enumerate(columns)},
        data_page_version=page_version,
        data_page_size=4096,
        dictionary_pagesize_limit=8192,
        row_group_size=7000,
    )

    errors, rows = import_file()

    assert errors == ""
    assert [name for name in columns if not rows[name].combine_chunks().equals(columns[name])] == []


def test_converts_to_the_columns_of_an_existing_table(import_file, tmp_path):
    berlin = pa.timestamp("ns", "Europe/Berlin")
    local_times = {unit: pa.array([NOON], pa.timestamp(unit)) for unit in ("ms", "us", "ns")}
    wide = pa.array([Decimal("12345678901234567.89")], pa.decimal256(40, 2))
    write_columns(tmp_path, {**local_times, "day": [NOON.date()], "wide": wide})

    _, rows = import_file({**dict.fromkeys([*local_times, "day"], berlin), "wide": pa.decimal128(19, 2)})
    errors, _ = import_file({**dict.fromkeys([*local_times, "day"], berlin), "wide": pa.float64()})

    assert rows.to_pylist() == [
        {
            **dict.fromkeys(local_times, datetime.datetime(2026, 7, 1, 10, tzinfo=datetime.UTC)),
            "day": datetime.datetime(2026, 6, 30, 22, tzinfo=datetime.UTC),
            "wide": Decimal("12345678901234567.89"),
        }
    ]
    assert "row=1 column=wide value='12345678901234567.89'" in errors


def test_keeps_the_nanoseconds_or_the_range_of_int96(import_file, tmp_path):
    columns = {
        "precise": pa.array([-1, None], pa.timestamp("ns")),
        "distant": pa.array([datetime.datetime.min, datetime.datetime.max], pa.timestamp("us")),
    }
    write_columns(tmp_path, columns, use_deprecated_int96_timestamps=True)

    _, rows = import_file()
    errors, _ = import_file({"precise": pa.timestamp("ns"), "distant": pa.timestamp("us", "Europe/Berlin")})

    assert rows.equals(pa.table(columns))
    assert "column=distant is INT96" in errors


def test_reads_the_types_that_only_duckdb_writes(import_file, tmp_path):
    duckdb.sql(
        "SELECT 1 AS id, INTERVAL '14 months 2 days 3.5 seconds' AS span, TIMETZ '12:00:00+00' AS clock,"
        " TIMESTAMP_NS '2026-07-01 12:00:00' AS local"
    ).write_parquet(str(tmp_path / "rows.parquet"))

    _, rows = import_file()
    errors, _ = import_file({"span": "string", "clock": "string", "local": pa.timestamp("ns", "Asia/Tokyo")})

    assert rows.to_pylist() == [{"span": "P14M2DT3.500S", "clock": NOON.time(), "local": NOON}]
    assert "column=local has nanoseconds without a time zone" in errors


def test_skips_an_unnamed_pandas_index_only_if_it_numbers_the_rows(import_file, tmp_path):
    frame = pandas.DataFrame({"id": [1, 2, 3], "value": ["a", "b", "c"]})
    frame.set_axis([7, 2, 4]).to_parquet(tmp_path / "rows.parquet")
    _, rows = import_file()
    frame.set_axis(["x", "y", "z"]).to_parquet(tmp_path / "rows.parquet")
    errors, _ = import_file()

    assert rows.to_pydict() == {"value": ["a", "b", "c"]}
    assert "is an unnamed pandas index" in errors


@pytest.mark.parametrize(
    ("columns", "expected_error"),
    [
        ({"id": [[1, 2]]}, "column=id has the nested type"),
        ({"id": [1, None]}, "column=id: null at row=1"),
    ],
)
def test_leaves_no_table_after_a_refusal(import_file, tmp_path, columns, expected_error):
    pyarrow.parquet.write_table(pa.table(columns), tmp_path / "rows.parquet")

    errors, _ = import_file()

    assert expected_error in errors and "No row was committed." in errors


def test_refuses_a_decimal_whose_physical_type_is_too_narrow(import_file, tmp_path):
    columns = {"charge": pa.array([Decimal("1.50")], pa.decimal128(9, 2))}
    write_columns(tmp_path, columns, store_decimal_as_integer=True)
    file = tmp_path / "rows.parquet"
    # In Thrift's encoding, the scale 2 is followed by the precision, which changes from 9 to 10.
    file.write_bytes(file.read_bytes().replace(b"\x15\x04\x15\x12", b"\x15\x04\x15\x14"))

    errors, _ = import_file()

    assert "column=charge has a logical type that is not valid for physical_type=INT32" in errors


LEGACY_ENTRIES = {"version": "3.5.1", "legacyDateTime": "", "legacyINT96": ""}
DAY_MICROS = 86_400_000_000


def write_spark_file(directory, values, entries, is_int96=False):
    rows = pa.table({"id": range(len(values)), "value": values})
    options = {"store_schema": False, "use_deprecated_int96_timestamps": is_int96}
    with pyarrow.parquet.ParquetWriter(directory / "rows.parquet", rows.schema, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({f"org.apache.spark.{name}": value for name, value in entries.items()})


def compute_julian_epoch_day(year, month, day):
    """Return the days from 1970-01-01 to a date of the Julian calendar, by its Julian day number."""
    years, months = divmod(12 * (year + 4800) + month - 3, 12)
    return day + (153 * months + 2) // 5 + 365 * years + years // 4 - 32_083 - 2_440_588


@pytest.mark.parametrize("entries", [{"version": "2.4.8"}, LEGACY_ENTRIES, {"version": "3.5.1"}])
def test_converts_dates_only_from_the_legacy_calendar(import_file, tmp_path, entries):
    dates = [datetime.date(1, 1, 1), datetime.date(1001, 3, 1), datetime.date(1582, 10, 4)]
    is_legacy = entries != {"version": "3.5.1"}
    days = [compute_julian_epoch_day(*date.timetuple()[:3]) if is_legacy else date for date in dates]
    later_dates = [datetime.date(1582, 10, 15), datetime.date(2026, 1, 1)]
    values = pa.array([days, pa.array(later_dates).cast("int32").to_pylist()], pa.list_(pa.date32()))
    write_spark_file(tmp_path, values, entries)

    assert import_file()[1]["value"].to_pylist() == [dates, later_dates]


@pytest.mark.parametrize("is_int96", [False, True])
@pytest.mark.parametrize(
    ("zone", "standard_offset", "mean_time_offset"),
    [("UTC", 0, 0), ("America/Los_Angeles", -28_800, -28_378)],
)
def test_converts_timestamps_from_the_legacy_calendar(
    import_file, tmp_path, is_int96, zone, standard_offset, mean_time_offset
):
    micros = compute_julian_epoch_day(1001, 1, 1) * DAY_MICROS - standard_offset * 1_000_000 + 7
    values = pa.array([micros, 7], pa.timestamp("us", "UTC"))
    write_spark_file(tmp_path, values, {**LEGACY_ENTRIES, "timeZone": zone}, is_int96)

    assert import_file()[1]["value"].cast(pa.timestamp("us")).to_pylist() == [
        datetime.datetime(1001, 1, 1, microsecond=7) - datetime.timedelta(seconds=mean_time_offset),
        datetime.datetime(1970, 1, 1, microsecond=7),
    ]


@pytest.mark.parametrize(
    ("values", "reason"),
    [
        (pa.array([0, compute_julian_epoch_day(1000, 2, 29)], pa.date32()), "only a Julian date"),
        (pa.array([0, -30_000 * DAY_MICROS], pa.timestamp("us", "UTC")), "the writer's time zone"),
    ],
)
def test_refuses_a_legacy_value_that_the_file_does_not_determine(import_file, tmp_path, values, reason):
    write_spark_file(tmp_path, values, {"version": "2.4.8"})

    errors, _ = import_file()

    assert "row=2 column=value is in the legacy calendar" in errors and reason in errors
