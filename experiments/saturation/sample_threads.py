"""Runs a command, and prints how long its threads ran and waited for a core in each busy second.

Usage: sample_threads.py COMMAND [ARGUMENT...]
"""

import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

SCHED_IDLE = "5"
MIN_BUSY_SECONDS = 10


def find_threads(process_id: int) -> list[Path]:
    """Returns the /proc directories of the threads of a process and of its children."""
    threads = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            parent_id = int(read_stat_fields(process)[1])
            if process_id in (parent_id, int(process.name)):
                threads += list((process / "task").iterdir())
        except OSError:
            continue
    return threads


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields of `stat` that follow the name."""
    return (directory / "stat").read_text().rsplit(")", 1)[1].split()


def main() -> int:
    process = subprocess.Popen(sys.argv[1:])
    previous: dict[Path, list[int]] = {}
    while process.poll() is None:
        time.sleep(1)
        run_ns: Counter[str] = Counter()
        wait_ns: Counter[str] = Counter()
        for thread in find_threads(process.pid):
            try:
                times = [int(field) for field in (thread / "schedstat").read_text().split()]
                name = (thread / "comm").read_text().strip()
                name += "/idle" * (read_stat_fields(thread)[38] == SCHED_IDLE)
            except OSError:
                continue
            old_times, previous[thread] = previous.get(thread, [0, 0]), times
            run_ns[name] += times[0] - old_times[0]
            wait_ns[name] += times[1] - old_times[1]
        if run_ns.total() > MIN_BUSY_SECONDS * 1e9:
            names = sorted(name for name, _ in run_ns.most_common(6))
            print(*(f"{name} {run_ns[name] / 1e9:.1f}/{wait_ns[name] / 1e9:.1f}" for name in names))
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
