"""Plots the time-series.csv of `foldlake bench --output-directory`. Needs matplotlib."""

import argparse
import csv
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

MAX_POINT_COUNT = 400


@dataclass(frozen=True)
class Panel:
    """One chart. `aggregate` combines the seconds that share a point."""

    label: str
    columns: Sequence[str]
    aggregate: Callable[[list[float]], float]
    divisor: float = 1
    is_logarithmic: bool = False


PANELS = (
    Panel("thousands a second", ["changes", "lookups"], fmean, 1e3),
    Panel("ms, worst second", ["delivery_p99_ms", "delivery_p50_ms", "lookup_p99_ms"], max, 1, True),
    Panel("cores", ["server_cores"], fmean),
    Panel("runs a bucket", ["max_sorted_run_count", "mean_sorted_run_count"], max),
    Panel("GB", ["used_disk_bytes"], max, 1e9),
)


def compute_points(rows: list[dict[str, str]], column: str, panel: Panel, step_seconds: int) -> list[float]:
    """Returns a value for each `step_seconds` rows, or NaN where all of them lack the column."""
    points = []
    for start in range(0, len(rows), step_seconds):
        values = [float(row[column]) for row in rows[start : start + step_seconds] if row[column]]
        points.append(panel.aggregate(values) / panel.divisor if values else math.nan)
    return points


def plot_time_series(rows: list[dict[str, str]], title: str, output_path: Path) -> None:
    from matplotlib.figure import Figure

    step_seconds = math.ceil(len(rows) / MAX_POINT_COUNT)
    seconds = range(0, len(rows), step_seconds)
    measured_seconds = [int(row["second"]) for row in rows if row["period"] == "measurement"]
    figure = Figure(figsize=(9, 1.7 * len(PANELS)), layout="constrained")
    figure.suptitle(title)
    all_axes = figure.subplots(len(PANELS), sharex=True)
    for axes, panel in zip(all_axes, PANELS, strict=True):
        for column in panel.columns:
            points = compute_points(rows, column, panel, step_seconds)
            if any(point > 0 for point in points):
                axes.plot(seconds, points, label=column, linewidth=1)
        axes.axvspan(measured_seconds[0], measured_seconds[-1], color="0.95", zorder=0)
        axes.set_ylabel(panel.label)
        if panel.is_logarithmic:
            axes.set_yscale("log")
        else:
            axes.set_ylim(0, 1.05 * axes.get_ylim()[1])
        axes.grid(color="0.85", linewidth=0.5)
        axes.legend(loc="center left", bbox_to_anchor=(1, 0.5), fontsize="small", frameon=False)
    all_axes[-1].set_xlabel("second of the run; the measured period is shaded")
    figure.savefig(output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("series_path", type=Path, help="a time-series.csv")
    parser.add_argument("output_path", type=Path, help="an image; its extension selects the format")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    with arguments.series_path.open(newline="") as series_file:
        rows = list(csv.DictReader(series_file))
    if not any(row.get("period") == "measurement" for row in rows):
        parser.error(f"series_path={arguments.series_path} has no row with period=measurement")
    plot_time_series(rows, arguments.title, arguments.output_path)


if __name__ == "__main__":
    main()
