"""Measures a log's commits while other files of the same file system are written or freed.

Usage: measure.py DIRECTORY. It needs 1.3 GB there. See journal/packs.md.
"""

import ctypes
import multiprocessing
import os
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

MIB = 1 << 20
COMMIT = os.urandom(12_000)
COMMIT_INTERVAL_SECONDS = 0.002
DURATION_SECONDS = 8
PUNCH_HOLE_AND_KEEP_SIZE = 3


def write_file(path: Path, length_mib: int, sync_interval_mib: int, pause_seconds: float) -> None:
    """Writes `length_mib` to `path`, pausing after each MiB."""
    chunk = os.urandom(MIB)
    with path.open("wb", buffering=0) as file:
        for count in range(1, length_mib + 1):
            file.write(chunk)
            if count % sync_interval_mib == 0:
                os.fdatasync(file)
            time.sleep(pause_seconds)


def free_file(path: Path, step_mib: int) -> None:
    """Frees the GiB of `path` within `DURATION_SECONDS`, in steps of `step_mib`."""
    fallocate = ctypes.CDLL(None).fallocate
    with path.open("r+b") as file:
        for end_mib in range(step_mib, 1025, step_mib):
            arguments = (ctypes.c_long(0), ctypes.c_long(end_mib * MIB))
            if fallocate(file.fileno(), PUNCH_HOLE_AND_KEEP_SIZE, *arguments) != 0:
                raise OSError(f"cannot punch a hole in {path}")
            os.fdatasync(file)
            time.sleep(DURATION_SECONDS * step_mib / 1024)


def measure_commits(log_path: Path, run_background: Callable[[], None]) -> list[float]:
    """Returns the sorted milliseconds of the commits into a reserve during `run_background`."""
    write_file(log_path, 128, 128, 0)
    process = multiprocessing.Process(target=run_background)
    process.start()
    durations: list[float] = []
    with log_path.open("r+b", buffering=0) as log:
        while process.is_alive():
            start = time.perf_counter()
            log.write(COMMIT)
            os.fdatasync(log)
            durations.append(1000 * (time.perf_counter() - start))
            time.sleep(COMMIT_INTERVAL_SECONDS)
    if process.exitcode != 0:
        raise RuntimeError(f"the background process exited with {process.exitcode}")
    return sorted(durations)


def main() -> None:
    """Prints one line per kind of background work."""
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        path = Path(directory, "other")
        cases: dict[str, Callable[[], None]] = {
            "idle": partial(time.sleep, DURATION_SECONDS),
            "write, sync per MiB": partial(write_file, path, 160, 1, DURATION_SECONDS / 160),
            "write, one sync": partial(write_file, path, 160, 160, DURATION_SECONDS / 160),
            "free, 8 MiB steps": partial(free_file, path, 8),
            "free, one step": partial(free_file, path, 1024),
        }
        for name, run_background in cases.items():
            path.unlink(missing_ok=True)
            if name.startswith("free"):
                write_file(path, 1024, 1024, 0)
            os.sync()
            durations = measure_commits(Path(directory, "log"), run_background)
            p50, p99 = durations[len(durations) // 2], durations[len(durations) * 99 // 100]
            print(f"{name}: p50 {p50:.2f} ms, p99 {p99:.2f} ms, max {durations[-1]:.1f} ms")


if __name__ == "__main__":
    main()
