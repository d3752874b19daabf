"""Builds, lints, tests, and runs every script in .ci/checks."""

import argparse
import os
import signal
import sys
import tempfile
from collections.abc import Collection, Sequence
from dataclasses import replace
from pathlib import Path

from lanes import BUILD_LANES, CHECK_DIRECTORY, TEST_LANES
from scheduler import Lane, Scheduler


def select_steps(lanes: Sequence[Lane], names: Collection[str]) -> list[Lane]:
    selections = [
        replace(
            lane, commands={name: lane.commands[name] for name in lane.commands if name in names}
        )
        for lane in lanes
    ]
    return [lane for lane in selections if lane.commands]


def main() -> int:
    all_names = [name for lane in [*BUILD_LANES, *TEST_LANES] for name in lane.commands]
    parser = argparse.ArgumentParser(
        prog=".ci/run",
        description=__doc__,
        epilog=f"The steps are {', '.join(all_names)}. The tests and checks need `build`.",
    )
    parser.add_argument("steps", nargs="*", metavar="STEP", help="a step to run (default: all)")
    parser.add_argument("--skip", action="append", default=[], metavar="STEP", help="omit a step")
    parser.add_argument(
        "--log-directory", type=Path, help="keep each step's output and summary.txt there"
    )
    arguments = parser.parse_args()
    if unknown_names := {*arguments.steps, *arguments.skip} - set(all_names):
        parser.error(f"unknown steps {sorted(unknown_names)}, expected any of {all_names}")
    names = set(arguments.steps or all_names) - set(arguments.skip)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as temporary_directory:
        log_directory = Path(arguments.log_directory or temporary_directory).resolve()
        log_directory.mkdir(parents=True, exist_ok=True)
        os.chdir(CHECK_DIRECTORY.parents[1])
        scheduler = Scheduler(log_directory)
        try:
            scheduler.run_lanes(select_steps(BUILD_LANES, names))
            if not scheduler.failed_names:
                scheduler.run_lanes(select_steps(TEST_LANES, names))
        finally:
            scheduler.stop_steps()
            print(f"\n{scheduler.format_summary()}", end="")
    return int(bool(scheduler.failed_names))


if __name__ == "__main__":
    sys.exit(main())
