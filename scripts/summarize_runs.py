"""Prints one Markdown table row for each JSON summary of `zkpot-bench run`."""

import json
import pathlib
import sys


def format_percentiles(percentiles: dict[str, float | None]) -> str:
    """Returns p50, p99 and max in whole milliseconds."""
    values = (percentiles[key] for key in ("p50", "p99", "max"))
    return " / ".join("-" if value is None else f"{value:.0f}" for value in values)


def format_row(path: pathlib.Path) -> str:
    """Returns the row of the summary at `path`."""
    summary = json.loads(path.read_text())
    groups = summary["receipt_ms_by_group"]
    cells = [
        summary["name"],
        f"receipt {format_percentiles(summary['receipt_ms'])} ms",
        f"finality {format_percentiles(summary['finality_ms'])} ms",
        f"{summary['on_time_missing']} of {summary['on_time_count']} missing",
        f"{len(summary['violations'])} violations",
        f"{summary['validator_peak_rss_mib'] or 0:.0f} MiB",
        f"send lag {format_percentiles(summary['send_lag_ms'])} ms",
        *(f"{name}: {format_percentiles(values)} ms" for name, values in groups.items()),
    ]
    return f"| {' | '.join(cells)} |"


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(format_row(pathlib.Path(argument)))
