"""Splits receipt latency into stages, from the logs of a build with stage-trace.patch.

Usage: summarize_stages.py TRACE_FILE RUN_DIRECTORY QUORUM_SIZE
"""

import collections
import itertools
import json
import pathlib
import statistics
import sys

QUORUM_SIZE = int(sys.argv[3])
# Each stage ends when this many validators have logged it.
STAGES = [
    ("submit", 1),
    ("attempt", QUORUM_SIZE - 1),
    ("verification_start", QUORUM_SIZE),
    ("verdict", QUORUM_SIZE),
    ("vote", QUORUM_SIZE - 1),
    ("certificate", 1),
    ("admission_checked", QUORUM_SIZE - 1),
    ("ack", QUORUM_SIZE - 1),
    ("receipt", 1),
]


def read_stage_times(directory: pathlib.Path) -> dict[tuple[str, str], list[int]]:
    """Returns the sorted times at which the validators first logged each (stage, id)."""
    times = collections.defaultdict(list)
    for path in directory.rglob("*.log"):
        if path.stem.isdigit():
            continue
        first_times: dict[tuple[str, str], int] = {}
        for line in path.read_text(errors="replace").splitlines():
            if "STAGE " in line:
                name, transaction_id, time_us = line.split("STAGE ")[1].split()
                first_times.setdefault((name, transaction_id), int(time_us))
        for key, first_time_us in first_times.items():
            times[key].append(first_time_us)
    return {key: sorted(values) for key, values in times.items()}


def main() -> None:
    """Prints the mean milliseconds per stage of the faster half and of the slowest receipts."""
    times = read_stage_times(pathlib.Path(sys.argv[2]))
    rows = []
    attempt_count = 0
    for line in pathlib.Path(sys.argv[1]).read_text().splitlines():
        entry = json.loads(line)
        if entry["kind"] != "honest" or entry["outcome"] != "saved":
            continue
        attempt_count += len(entry["attempts"])
        ends = [0.0, entry["attempts"][0]["start_ms"]]
        for name, count in STAGES:
            values = times.get((name, entry["transaction_id"]), [])
            if len(values) >= count:
                ends.append((values[count - 1] - entry["scheduled_unix_us"]) / 1000)
        if len(ends) == len(STAGES) + 2:
            ends.append(entry["end_ms"])
            rows.append([end - start for start, end in itertools.pairwise(ends)])
    print(f"{attempt_count} attempts, {sum(sum(row) > 100 for row in rows)} receipts over 100 ms")
    rows.sort(key=sum)
    names = ["probe", *(name for name, _ in STAGES), "client"]
    print("group", *names, "total", file=sys.stderr)
    count = len(rows)
    groups = {"faster_half": rows[: count // 2], "slowest_10%": rows[-count // 10 :]}
    groups["slowest_1%"] = rows[-count // 100 :]
    for name, group in groups.items():
        means = [statistics.mean(column) for column in zip(*group, strict=True)]
        print(name, *(f"{mean:.1f}" for mean in [*means, sum(means)]))


if __name__ == "__main__":
    main()
