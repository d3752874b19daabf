"""Runs the script of each open bug in docs/known-issues.md, which is expected to fail.

A script takes the zkpot binary, and 400 ports from BASE_PORT. It prints `BUG: ` and exits with 1 if its bug shows,
and exits with 0 if not, with 2 if its harness failed, and with 77 if it lacks a privilege. `--control` leaves its trigger out.
The scripts in `limits/` take minutes on five idle cores, and run only with ZKPOT_LONG_TESTS=1.
"""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
BINARY_DIRECTORY = REPOSITORY / "target/release"
FIRST_PORT = 16_000
PORTS_PER_WORKER = 400
IS_LONG_RUN = os.environ.get("ZKPOT_LONG_TESTS") == "1"
CORES_PER_WORKER = 5 if IS_LONG_RUN else 2
TIMEOUT_SECONDS = 900 if IS_LONG_RUN else 400
# Many triggers must fall into a window of a round, which a run can miss.
MAX_RUN_COUNT = 3


class BugShownError(Exception):
    pass


def list_scripts():
    """Returns the scripts, without the modules that they import."""

    def is_imported(path):
        sources = "".join(sibling.read_text() for sibling in path.parent.glob("*.py"))
        return f"from {path.stem} import" in sources or f"import {path.stem}\n" in sources

    paths = [path for path in sorted(DIRECTORY.glob("*/*.py")) if (path.parent.name == "limits") == IS_LONG_RUN]
    return [path for path in paths if not is_imported(path)]


def run_script(script, temporary_directory):
    """Returns the exit status."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    cores = sorted(os.sched_getaffinity(0))
    first_index = worker_index * CORES_PER_WORKER % len(cores)
    core_list = ",".join(map(str, cores[first_index:][:CORES_PER_WORKER]))
    environment = {
        **os.environ,
        "BASE_PORT": str(FIRST_PORT + worker_index * PORTS_PER_WORKER),
        "PYTHONPATH": f"{DIRECTORY.parent}:{DIRECTORY.parent}/faults/checker",
        "TMPDIR": str(temporary_directory),
    }
    command = ["taskset", "-c", core_list, REPOSITORY / ".ci/isolate-network"]
    command += [sys.executable, script, BINARY_DIRECTORY / "zkpot"]
    output_path = temporary_directory / "output.txt"
    with output_path.open("wb") as output_file:
        process = subprocess.Popen(command, env=environment, stdout=output_file, start_new_session=True)
    with suppress(subprocess.TimeoutExpired):
        process.wait(TIMEOUT_SECONDS)
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    exit_status, output = process.wait(), output_path.read_text()
    print(output)
    # Python also exits with 1 after an uncaught exception, such as an `ImportError`.
    return 2 if exit_status == 1 and "\nBUG: " not in f"\n{output}" else exit_status


@pytest.mark.xfail(raises=BugShownError, strict=True)
@pytest.mark.parametrize("script", list_scripts(), ids=lambda path: path.stem)
def test_bug_is_absent(script, tmp_path_factory):
    statuses = []
    while len(statuses) < MAX_RUN_COUNT:
        statuses.append(run_script(script, tmp_path_factory.mktemp("run")))
        if statuses[-1] == 77:
            pytest.skip("the script lacks a privilege")
        if statuses[-1] == 1:
            raise BugShownError(script.name)
    assert set(statuses) == {0}, f"the harness failed, with exit statuses {statuses}"
