"""Runs lanes of shell commands on disjoint cores, and records the output and time of each."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

# The exit status of a step that lacks its input. With CI=true it is a failure.
SKIPPED_STATUS = 77
MEMORY_DIRECTORY = Path("/dev/shm")
MIN_MEMORY_DIRECTORY_BYTES = 32 << 30


@dataclass(frozen=True)
class Lane:
    """Steps that run at the same time, on `core_count` cores that no other lane uses meanwhile.

    A machine with fewer cores gives the lane all of them.
    """

    core_count: int
    commands: Mapping[str, str]
    # Keeps temporary files in memory if there is enough, so that they delay no other lane's fsync.
    uses_memory_directory: bool = False


@dataclass
class Step:
    name: str
    cores: list[int]
    process: subprocess.Popen[bytes]
    start_time: float = field(default_factory=time.monotonic)


def format_cores(cores: Sequence[int]) -> str:
    """Returns a list such as `0-3,8`."""
    first_cores = [core for core in cores if core - 1 not in cores]
    last_cores = [core for core in cores if core + 1 not in cores]
    return ",".join(
        str(first) if first == last else f"{first}-{last}"
        for first, last in zip(first_cores, last_cores, strict=True)
    )


def has_memory_directory() -> bool:
    return (
        os.access(MEMORY_DIRECTORY, os.W_OK)
        and not os.statvfs(MEMORY_DIRECTORY).f_flag & os.ST_NOEXEC
        and shutil.disk_usage(MEMORY_DIRECTORY).free >= MIN_MEMORY_DIRECTORY_BYTES
    )


class Scheduler:
    """Writes NAME.log for each step, and summary.txt, to `log_directory`."""

    def __init__(self, log_directory: Path) -> None:
        self.log_directory = log_directory
        self.cores = sorted(os.sched_getaffinity(0))
        self.start_time = time.monotonic()
        self.running_steps: dict[int, Step] = {}
        self.failed_names: list[str] = []
        self.summary_lines = [f"{'step':<20}{'start':>7}{'time':>7}{'CPU':>8}  {'cores':<12}result"]

    def run_lanes(self, lanes: Sequence[Lane]) -> None:
        """Starts the lanes in order, each once enough cores are free, and waits for all of them."""
        for lane in lanes:
            core_count = min(lane.core_count, len(self.cores))
            while len(free_cores := self.list_free_cores()) < core_count:
                self.wait_for_step()
            for name in lane.commands:
                self.start_step(lane, name, free_cores[:core_count])
        while self.running_steps:
            self.wait_for_step()

    def list_free_cores(self) -> list[int]:
        used_cores = {core for step in self.running_steps.values() for core in step.cores}
        return [core for core in self.cores if core not in used_cores]

    def start_step(self, lane: Lane, name: str, cores: list[int]) -> None:
        environment = dict(os.environ)
        if lane.uses_memory_directory and has_memory_directory():
            environment["TMPDIR"] = str(MEMORY_DIRECTORY)
        with (self.log_directory / f"{name}.log").open("wb") as log_file:
            process = subprocess.Popen(
                ["taskset", "--cpu-list", format_cores(cores), "bash", "-ec", lane.commands[name]],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                process_group=0,
            )
        self.running_steps[process.pid] = Step(name, cores, process)

    def wait_for_step(self) -> None:
        """Waits until any step ends, and prints its output."""
        process_id, wait_status, usage = os.wait4(-1, 0)
        step = self.running_steps.pop(process_id)
        step.process.returncode = exit_status = os.waitstatus_to_exitcode(wait_status)
        # A process that the step has left behind would use the cores of the next lane.
        with suppress(ProcessLookupError):
            os.killpg(process_id, signal.SIGKILL)
        if exit_status == 0:
            result = "passed"
        elif exit_status == SKIPPED_STATUS and os.environ.get("CI") != "true":
            result = "skipped"
        else:
            self.failed_names.append(step.name)
            cause = "for lack of its input" if exit_status == SKIPPED_STATUS else f"({exit_status})"
            result = f"FAILED {cause}"
        seconds = time.monotonic() - step.start_time
        self.summary_lines.append(
            f"{step.name:<20}{step.start_time - self.start_time:>5.0f} s{seconds:>5.0f} s"
            f"{usage.ru_utime + usage.ru_stime:>6.0f} s  {format_cores(step.cores):<12}{result}"
        )
        (self.log_directory / "summary.txt").write_text(self.format_summary())
        sys.stdout.buffer.write((self.log_directory / f"{step.name}.log").read_bytes())
        print(f"=== {step.name} {result} after {seconds:.0f} s", flush=True)

    def stop_steps(self) -> None:
        for process_id in self.running_steps:
            with suppress(ProcessLookupError):
                os.killpg(process_id, signal.SIGTERM)
        while self.running_steps:
            self.wait_for_step()

    def format_summary(self) -> str:
        seconds = time.monotonic() - self.start_time
        failures = ", ".join(self.failed_names) or "none"
        footer = f"{seconds:.0f} s on {len(self.cores)} cores; failed steps: {failures}"
        return "\n".join([*self.summary_lines, footer, ""])
