"""Plots receipt latency against load, from the output directories of measure-load.sh.

Usage: plot_load.py OUTPUT_IMAGE LABEL=DIRECTORY...
"""

import json
import pathlib
import sys

import matplotlib.pyplot as plt
from matplotlib.ticker import ScalarFormatter


def read_points(directory: pathlib.Path) -> list[tuple[int, dict[str, float]]]:
    """Returns the arrival rate and the receipt percentiles of each run, by ascending rate."""
    summaries = [json.loads(path.read_text()) for path in directory.glob("*-load-*.json")]
    points = [(int(entry["name"].split("-")[1]), entry["receipt_ms"]) for entry in summaries]
    return sorted(points, key=lambda point: point[0])


def main() -> None:
    """Writes one pair of curves, p50 and p99, for each directory."""
    figure, axes = plt.subplots(figsize=(7.5, 4.5), layout="constrained")
    axes.set(xscale="log", yscale="log", title="31 validators on one 32-core machine")
    axes.set(xlabel="submissions per second", ylabel="receipt latency (ms)")
    all_rates: set[int] = set()
    for index, argument in enumerate(sys.argv[2:]):
        label, directory = argument.split("=", 1)
        points = read_points(pathlib.Path(directory))
        rates = [rate for rate, _ in points]
        all_rates.update(rates)
        for key, style in [("p99", "o-"), ("p50", ".--")]:
            latencies = [percentiles[key] for _, percentiles in points]
            axes.plot(rates, latencies, style, color=f"C{index}", label=f"{label}, {key}")
    axes.minorticks_off()
    axes.set_xticks(sorted(all_rates))
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(ScalarFormatter())
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(sys.argv[1], dpi=110)


if __name__ == "__main__":
    main()
