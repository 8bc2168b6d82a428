"""Every input form stores exactly the values that it was given, or is refused."""

import collections
import datetime
import random
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import foldlake
from foldlake.conversion import convert_keys, convert_rows

PRECISE_TIME = pd.Timestamp("2027-01-07 04:30:00.123456789")
ZONED_TIME = pd.Timestamp("2027-01-07 12:00", tz="Europe/Berlin")
LEAF_VALUES = [
    (pa.bool_(), [True, False]),
    (pa.int8(), [-128, 127]),
    (pa.int64(), [2**63 - 1, -(2**53) - 1, 0]),
    (pa.float32(), [0.5, -1.75]),
    (pa.float64(), [0.1, 1e300, 3.0]),
    (pa.decimal128(38, 2), [Decimal("1.50"), Decimal("-" + "9" * 36 + ".01")]),
    (pa.string(), ["", "DE", "key", "a\0b", "Zürich, longer than an inline string"]),
    (pa.binary(), [b"", b"a\0b", b"\xff\0"]),
    (pa.uuid(), [uuid.UUID(int=1), uuid.UUID(int=2**128 - 1)]),
    (pa.date32(), [datetime.date(1969, 12, 31), datetime.date(9999, 12, 31)]),
    (pa.time64("us"), [datetime.time(0), datetime.time(23, 59, 59, 999999)]),
    (pa.timestamp("ns"), [PRECISE_TIME, pd.Timestamp("1969-12-31")]),
    (pa.timestamp("ms", "Europe/Berlin"), [ZONED_TIME, ZONED_TIME + pd.Timedelta(days=180)]),
]
ROW_COUNT = 12
MONTHS = pd.period_range("2024-01", periods=2, freq="M")


def generate_type(generator, leaf_type, depth):
    if depth == 0:
        return leaf_type
    inner_type = generate_type(generator, leaf_type, depth - 1)
    key_type = generator.choice([each for each, _ in LEAF_VALUES if not pa.types.is_floating(each)])
    return generator.choice(
        [pa.list_(inner_type), pa.map_(key_type, inner_type), pa.struct({"a": inner_type, "b": pa.string()})]
    )


def get_leaf_values(data_type):
    return next(values for leaf_type, values in LEAF_VALUES if leaf_type == data_type)


def generate_value(generator, data_type):
    if generator.random() < 0.2:
        return None
    if pa.types.is_struct(data_type):
        return {field.name: generate_value(generator, field.type) for field in data_type}
    if pa.types.is_map(data_type):
        keys = generator.sample(get_leaf_values(data_type.key_type), generator.randrange(3))
        return [(key, generate_value(generator, data_type.item_type)) for key in keys]
    if pa.types.is_list(data_type):
        return [generate_value(generator, data_type.value_type) for _ in range(generator.randrange(3))]
    return generator.choice(get_leaf_values(data_type))


def create_object_array(values):
    return np.fromiter(values, object)


def vary_containers(generator, value, data_type):
    """Return the same value in other containers."""
    if value is None or not pa.types.is_nested(data_type):
        return value
    if pa.types.is_struct(data_type):
        return {field.name: vary_containers(generator, value[field.name], field.type) for field in data_type}
    create_list = generator.choice([list, tuple, create_object_array])
    if pa.types.is_list(data_type):
        return create_list(vary_containers(generator, element, data_type.value_type) for element in value)
    pairs = [(key, vary_containers(generator, item, data_type.item_type)) for key, item in value]
    entries = [{"key": key, "value": item} for key, item in pairs]
    return generator.choice([dict(pairs), create_list(pairs), create_list(entries)])


def convert_each_column(create_column):
    return lambda columns: {name: create_column(values) for name, values in columns.items()}


def create_category(values):
    is_hashable = all(
        isinstance(value, collections.abc.Hashable) and type(value) is not tuple for value in values
    )
    return pd.Series(create_object_array(values), dtype=object).astype("category" if is_hashable else object)


ROW_FORMS = {
    "dicts": lambda columns: [
        dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)
    ],
    "lists": convert_each_column(list),
    "generators": convert_each_column(lambda values: (value for value in values)),
    "dict_values": convert_each_column(lambda values: dict(enumerate(values)).values()),
    "numpy_objects": convert_each_column(create_object_array),
    "pandas_categories": convert_each_column(create_category),
    "pandas_objects": lambda columns: pd.DataFrame(
        convert_each_column(create_object_array)(columns), dtype=object
    ).set_index("id"),
}
SCAN_FORMS = {
    "arrow": lambda scan: scan.to_arrow(),
    "stream": lambda scan: scan,
    "pandas": lambda scan: scan.to_pandas(),
    "pandas_series": lambda scan: dict(scan.to_pandas().items()),
    "polars": lambda scan: scan.to_polars(),
    "polars_series": lambda scan: scan.to_polars().to_dict(),
    "arrow_scalars": lambda scan: convert_each_column(list)(
        dict(zip(scan.schema.names, scan.to_arrow().columns, strict=True))
    ),
}


def create_table(client, columns, primary_key="id"):
    return client.create_table(f"forms_{uuid.uuid4().hex}", pa.schema(columns), primary_key, bucket_count=1)


def read_rows(table):
    return sorted(table.scan_rows().to_arrow().to_pylist(), key=lambda row: row["id"])


@pytest.mark.parametrize("seed", range(3))
def test_round_trips_each_input_form_with_each_column_type(client, seed):
    generator = random.Random(seed)
    types = {
        f"column_{index}_{depth}": generate_type(generator, leaf_type, depth)
        for index, (leaf_type, _) in enumerate(LEAF_VALUES)
        for depth in range(3)
    }
    table = create_table(client, {"id": pa.int64(), **types})
    expected = [
        {"id": key, **{name: generate_value(generator, data_type) for name, data_type in types.items()}}
        for key in range(ROW_COUNT)
    ]
    columns = {
        field.name: [vary_containers(generator, row[field.name], field.type) for row in expected]
        for field in table.schema
    }
    scan = table.scan_rows(snapshot_id=table.upsert_rows(expected).snapshot_id)

    for source, forms in ((columns, ROW_FORMS), (scan, SCAN_FORMS)):
        for form, create_rows in forms.items():
            table.delete_rows(range(ROW_COUNT))
            table.upsert_rows(create_rows(source))
            assert read_rows(table) == expected, form


def test_stores_maps_that_came_through_polars(client):
    table = create_table(client, {"id": pa.int64(), "labels": pa.map_(pa.string(), pa.string())})
    expected = [{"id": 1, "labels": [("colour", "red")]}]
    table.upsert_rows(expected)
    frame = table.scan_rows().to_polars()
    for rows in (frame.to_dicts(), frame.to_pandas()):
        table.upsert_rows(rows)
        assert read_rows(table) == expected


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        ([np.float16(1.75), 0], [1.75, 0]),
        ([np.array([0.5, 1.75], np.float16), [0]], [[0.5, 1.75], [0]]),
        ([np.float32(0.5), 0.1, 2**24 + 1], [0.5, 0.1, 2**24 + 1]),
        ([np.int8(-1), np.uint64(300)], [-1, 300]),
        ([Decimal("1.5"), 1234], [Decimal("1.5"), 1234]),
        (np.array([b"a\0b"]), [b"a\0b"]),
        (np.array(["a\0b"]), ["a\0b"]),
        (np.ma.array([1, 2], mask=[False, True]), [1, None]),
        (pl.Series(pd.Series([PRECISE_TIME])), [PRECISE_TIME]),
        ([pl.Series(pd.Series([PRECISE_TIME]))], [[PRECISE_TIME]]),
        (pl.Series([uuid.UUID(int=1)], dtype=pl.Object), [uuid.UUID(int=1)]),
        (pd.Series([ZONED_TIME]).astype("category"), [ZONED_TIME]),
        ([pd.NaT, PRECISE_TIME, float("nan")], [None, PRECISE_TIME, None]),
    ],
)
def test_converts_a_column_exactly(column, expected):
    assert convert_rows({"value": column})["value"].to_pylist() == expected


@pytest.mark.parametrize(
    "column",
    [
        {0: 7.5, 1: 8.5},
        "12",
        b"12",
        {1, 2},
        7,
        pd.DataFrame({"a": [1], "b": [2]}),
        [1.5, True],
        [0.5, 2**53 + 1],
        [np.float16(0.5), np.int64(2**53 + 1)],
        [np.longdouble(1) / 3, 1],
        pd.Categorical([datetime.date(2027, 1, 7), datetime.datetime(2027, 1, 8, 17, 45)]),
        [pd.Timestamp(np.datetime64("12000-01-01", "s"))] * 2,
        np.array([1, 2], "datetime64[10s]"),
        [uuid.UUID(int=1), 10**31],
        np.array([0, 2**31], "datetime64[D]"),
        np.array([0, -(2**31) - 1], "datetime64[D]"),
        MONTHS,
        pd.Categorical(MONTHS),
        pa.ListArray.from_arrays([0, 1, 2], pa.array(MONTHS)),
        pd.interval_range(0, 2),
        pa.array([1, 2], pa.bool8()),
    ],
)
def test_refuses_a_column_by_name(column):
    with pytest.raises(foldlake.InvalidArgumentError, match="column=value"):
        convert_rows({"id": [1, 2], "value": column})


@pytest.mark.parametrize(
    "value", [["IE", "GB"], pd.Series({"from": "DE"}), [{"a": "b", "c": "d"}], [{"a", "b"}]]
)
def test_refuses_a_map_whose_entries_are_not_pairs(value):
    schema = pa.schema({"labels": pa.map_(pa.string(), pa.string())})
    with pytest.raises(foldlake.InvalidArgumentError, match="column=labels"):
        convert_rows([{"labels": value}], schema)


@pytest.mark.parametrize(
    "field",
    [
        pa.field("value", pa.array(MONTHS).type),
        pa.field("value", pa.int64(), metadata={"ARROW:extension:name": "unregistered.period"}),
    ],
)
def test_refuses_an_extension_type_in_an_arrow_table(field):
    with pytest.raises(foldlake.InvalidArgumentError, match=r"column=value has extension type=\w+\.period"):
        convert_rows(pa.schema([field]).empty_table())


def test_converts_json_text_and_every_day_of_date32():
    days = np.ma.array(np.array([-(2**31), 2**31 - 1, "NaT", 2**40], "datetime64[D]"), mask=[0, 0, 0, 1])
    rows = convert_rows({"day": days, "document": pa.array(["1.10"] * 4, pa.json_())})

    assert rows["day"].cast(pa.int32()).to_pylist() == [-(2**31), 2**31 - 1, None, None]
    assert rows["document"].to_pylist() == ["1.10"] * 4


def test_refuses_one_key_or_row_as_a_sequence_of_keys():
    frame = pd.DataFrame({"id": [1], "value": [2]})
    rows = (frame.iloc[0], next(frame.itertuples()), frame.to_records()[0])
    for keys in ({"id": "12"}, bytearray(b"12"), *rows):
        with pytest.raises(foldlake.InvalidArgumentError):
            convert_keys(keys, pa.schema({"id": pa.int64()}))


def test_matches_the_fields_of_a_named_tuple_with_the_key_columns():
    key = collections.namedtuple("Key", ["line", "order"])(line=1, order=2)
    key_schema = pa.schema({"order": pa.int64(), "line": pa.int64()})
    assert convert_keys([key], key_schema).to_pylist() == [{"order": 2, "line": 1}]


@pytest.mark.parametrize("name", ["origin", "destination"])
def test_matches_index_levels_with_a_repeated_name_by_position(name):
    keys = pd.MultiIndex.from_product([pd.Series([1], name=name), pd.Series([2], name=name)])
    key_schema = pa.schema({"origin": pa.int64(), "destination": pa.int64()})
    assert convert_keys(keys, key_schema).to_pylist() == [{"origin": 1, "destination": 2}]


def test_takes_a_record_without_the_key_column_as_a_sequence_of_keys():
    frame = pd.DataFrame({"parent": [1], "child": [2]})
    for keys in (frame.to_records(index=False)[0], next(frame.itertuples(index=False)), frame.iloc[0]):
        assert convert_keys(keys, pa.schema({"id": pa.int64()})).to_pydict() == {"id": [1, 2]}


NAMED_KEY_FORMS = {
    "multi_index": pd.MultiIndex.from_frame,
    "record_array": lambda frame: frame.to_records(index=False),
    "structured_array": lambda frame: np.asarray(frame.to_records(index=False)),
    "named_tuples": lambda frame: list(frame.itertuples(index=False)),
}


@pytest.mark.parametrize("form", NAMED_KEY_FORMS)
def test_never_assigns_a_named_key_value_to_another_key_column(form):
    key_schema = pa.schema({"order": pa.int64(), "line": pa.int64()})

    def convert_key(**values):
        return convert_keys(NAMED_KEY_FORMS[form](pd.DataFrame([values])), key_schema).to_pylist()

    expected = [{"order": 2, "line": 1}]
    assert convert_key(line=1, order=2) == convert_key(order=2, line=1) == expected
    assert convert_key(first=2, second=1) == convert_key(order=2, second=1) == expected
    with pytest.raises(foldlake.InvalidArgumentError, match="fields="):
        convert_key(line=1, order_id=2)


@pytest.mark.parametrize("element_type", [pl.Categorical, pl.Enum(["b", "a"])])
def test_stores_polars_categories_inside_nested_columns(client, element_type):
    list_type = pa.list_(pa.string())
    table = create_table(
        client,
        {"id": pa.int64(), "tags": list_type, "pair": list_type, "route": pa.struct({"hubs": list_type})},
    )
    rows = [
        {"id": key, "tags": values, "pair": values, "route": {"hubs": values}}
        for key, values in enumerate([["b", "b"], ["a", "b"], None, [None, "a"]])
    ]
    frame = pl.DataFrame(rows).cast({"pair": pl.Array(pl.String, 2)})
    polars_types = {
        "tags": pl.List(element_type),
        "pair": pl.Array(element_type, 2),
        "route": pl.Struct({"hubs": pl.List(element_type)}),
    }
    table.upsert_rows(frame.cast(polars_types).slice(1))
    assert read_rows(table) == rows[1:]


def test_follows_a_table_with_a_nested_uuid(client):
    table = create_table(client, {"id": pa.int64(), "parcel_ids": pa.list_(pa.uuid())})
    table.upsert_rows([{"id": 1, "parcel_ids": [uuid.UUID(int=1)]}])
    table.upsert_rows([])

    batches = iter(table.follow_rows("audit"))

    assert next(batches).rows["parcel_ids"].to_pylist() == [[uuid.UUID(int=1)]]
    assert next(batches).is_end_of_snapshot
    assert table.get_rows([]).schema == table.schema


def test_reads_the_selection_that_it_was_given(table):
    end = table.upsert_rows({"id": range(100), "value": ["a"] * 100}).snapshot_id
    keys = [1, 2, 3]
    filters = [("id", "in", keys)]
    scan = table.scan_rows(iter(["id"]), filters, buckets=iter(range(table.bucket_count)))
    stream = table.read_changes(0, end, filters=iter(filters))
    keys.clear()
    filters.clear()

    assert len(scan.to_arrow()) == sum(len(snapshot.rows) for snapshot in stream) == 3


def test_refuses_text_for_a_binary_column_that_the_handle_does_not_know(client, table):
    snapshot_id = client.open_table(table.name).alter_table(foldlake.add_column("blob", "binary"))
    for value in ("CORK", Decimal(1234)):
        with pytest.raises(foldlake.InvalidArgumentError, match="column=blob"):
            table.scan_rows(filters=[("blob", "=", value)])
        with pytest.raises(foldlake.InvalidArgumentError, match="column=blob"):
            table.read_changes(0, filters=[("blob", "=", value)], schema_snapshot_id=snapshot_id)


@pytest.mark.parametrize("name", [" a", "a: int8, b"])
def test_refuses_an_added_field_whose_name_would_change(name):
    with pytest.raises(foldlake.InvalidArgumentError, match="field="):
        foldlake.add_column("nested", pa.list_(pa.struct({name: pa.int8()})))
