"""Prints the share of a core that each of 31 idle validators uses. Linux only.

Usage: python3 scripts/measure_idle.py [PATH_OF_ZKPOT_BENCH]

The runner polls each validator twice a second, so the figure includes that.
"""

import collections
import pathlib
import statistics
import subprocess
import sys
import time

REPOSITORY = pathlib.Path(__file__).resolve().parent.parent
WORKLOAD = REPOSITORY / "experiments/receipt-path/idle.toml"
STARTUP_SECONDS = 8
SAMPLE_SECONDS = 20


def list_children(process_id: int) -> list[str]:
    """Returns the ids of the child processes of `process_id`."""
    command = ["pgrep", "-P", str(process_id)]
    return subprocess.check_output(command, text=True).split()


def read_cpu_times(process_id: str) -> collections.Counter[str]:
    """Returns the nanoseconds that the threads of a process have run, by thread name."""
    times: collections.Counter[str] = collections.Counter()
    for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
        name = (task / "comm").read_text().strip()
        times[name] += int((task / "schedstat").read_text().split()[0])
    return times


def measure_idle(binary: str) -> None:
    """Runs the idle workload with `binary`, and prints the percentages of a core."""
    command = [binary, "run", str(WORKLOAD), f"--startup-seconds={STARTUP_SECONDS}"]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as runner:
        assert runner.stderr is not None
        if not any("validators are ready" in line for line in runner.stderr):
            sys.exit(f"{binary} started no validators")
        time.sleep(STARTUP_SECONDS)
        children = list_children(runner.pid)
        validators = [child for child in children if "consensus" in read_cpu_times(child)]
        before = [read_cpu_times(validator) for validator in validators]
        time.sleep(SAMPLE_SECONDS)
        after = [read_cpu_times(validator) for validator in validators]
        runner.communicate()
    used = [end - start for start, end in zip(before, after, strict=True)]
    nanoseconds_per_percent = SAMPLE_SECONDS * 1e7
    for name in sorted(set().union(*used)):
        mean = statistics.mean(times[name] for times in used) / nanoseconds_per_percent
        print(f"{name}: {mean:.2f}%")
    totals = [times.total() / nanoseconds_per_percent for times in used]
    print(f"mean {statistics.mean(totals):.2f}%, busiest {max(totals):.2f}% of a core")
    sys.exit(runner.returncode)


if __name__ == "__main__":
    default_binary = str(REPOSITORY / "target/release/zkpot-bench")
    measure_idle(sys.argv[1] if len(sys.argv) > 1 else default_binary)
