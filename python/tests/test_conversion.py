"""Python objects that pyarrow alone converts to other values."""

import sys
import types
from datetime import date, datetime, timedelta, timezone

import pandas as pd
import pyarrow as pa
import pytest

import foldlake
from foldlake.conversion import convert_keys, convert_rows

NOON = datetime(2026, 7, 1, 12)
ZONE = timezone(timedelta(hours=2))
ROW_BUILDERS = {
    "dicts": lambda values: [{"time": value} for value in values],
    "columns": lambda values: {"time": values},
    "pandas_column": lambda values: pd.DataFrame({"time": pd.Series(values, dtype=object)}),
    "pandas_index": lambda values: pd.DataFrame(index=pd.Index(values, dtype=object, name="time")),
}


@pytest.mark.parametrize("form", ROW_BUILDERS)
@pytest.mark.parametrize(
    "values",
    [
        [date(2026, 7, 1), NOON],
        [NOON, NOON.replace(tzinfo=ZONE)],
        [NOON.replace(tzinfo=ZONE), NOON],
        [NOON, 5],
    ],
)
def test_refuses_mixed_kinds_of_times(form, values):
    with pytest.raises(foldlake.InvalidArgumentError, match="column=time mixes"):
        convert_rows(ROW_BUILDERS[form](values))


@pytest.mark.parametrize("form", ROW_BUILDERS)
@pytest.mark.parametrize("zone", [None, ZONE])
def test_keeps_nanoseconds(form, zone):
    values = [NOON.replace(tzinfo=zone), None, pd.Timestamp("2026-07-01 12:00:00.000000001", tz=zone)]
    assert convert_rows(ROW_BUILDERS[form](values))["time"].to_pylist() == values


def test_keeps_nanoseconds_of_keys():
    keys = pd.Series([pd.Timestamp("2026-07-01 12:00:00.000000001")], name="time")
    rows = convert_rows(keys.to_frame())
    assert convert_keys(keys, rows.schema).equals(rows)


def test_converts_rows_while_another_thread_imports_pandas(monkeypatch: pytest.MonkeyPatch) -> None:
    rows = pa.table({"id": [1]})
    monkeypatch.setitem(sys.modules, "pandas", types.ModuleType("pandas"))
    assert convert_rows(rows) == rows
