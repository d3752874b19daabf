"""Runs a consortium under load and faults, and checks its clients' history. See README.md.

The exit status is 0 if every promise holds, 1 after a violation, and 2 if the harness has failed.
"""

import argparse
import asyncio
import os
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from cluster import Cluster
from workload import FAULT_KINDS, Workload

from checker import check_file

NAMESPACE_VARIABLE = "CHECK_PROMISES_HAS_NAMESPACE"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("--seed", type=int, default=1, help="an odd seed has rolling holdouts")
    parser.add_argument("--seconds", type=int, default=120, help="the duration of the load")
    parser.add_argument("--validators", type=int, default=7)
    parser.add_argument("--agents", type=int, default=6)
    parser.add_argument("--hosted-banks", type=int, default=12, help="those of one processor's agent")
    parser.add_argument("--processor-mbit-s", type=int, help="its uplink; a slow one makes it relay")
    parser.add_argument("--relaying-banks", type=int, default=8, help="each relays one proof in each round")
    parser.add_argument("--round-seconds", type=int, default=8)
    parser.add_argument("--faults", nargs="+", choices=[*sorted(set(FAULT_KINDS)), "none"])
    parser.add_argument("--outage-rate", type=float, default=0.08, help="faults beyond f")
    parser.add_argument("--bank-fault-rate", type=float, default=0.15)
    parser.add_argument("--clock-error", type=float, default=0, help="each validator's, in seconds")
    parser.add_argument("--jump-rate", type=float, default=0.15, help="short jumps of all clocks")
    parser.add_argument("--flood", action="store_true", help="one member exceeds its quotas")
    parser.add_argument("--latency-ms", type=int, default=0, help="the maximum one-way delay")
    parser.add_argument(
        "--old-binary", type=lambda text: Path(text).resolve(),
        help="release 0.4.2; it creates the genesis, most validators start on it, and half of their restarts upgrade them",
    )  # fmt: skip
    parser.add_argument("--faulty-peers", type=int, default=0, help="see faulty_peer.py")
    parser.add_argument("--packet-loss", type=int, default=0, help="dropped packets per thousand")
    parser.add_argument("--public", action="store_true", help="validators have public access")
    parser.add_argument("--max-fault-rounds", type=float, default=2, help="a fault's duration")
    parser.add_argument("--vary-parameters", action="store_true", help="local parameters differ")
    parser.add_argument("--no-mutations", action="store_true", help="plant no violations")
    parser.add_argument("--no-changes", action="store_true", help="keep the configuration")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps all files")
    return parser.parse_args()


async def record_history(options, directory):
    """Returns the harness's own errors."""
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    base_port = int(os.environ.get("BASE_PORT", 11000))
    cluster = Cluster(options.binary, directory, base_port, options.round_seconds)
    workload = Workload(cluster, options)
    try:
        await workload.run_workload()
    finally:
        for task in [*workload.tasks, *workload.daemons]:
            task.cancel()
        await asyncio.sleep(0.1)
        await cluster.stop_processes()
    return workload.errors


def main():
    options = parse_options()
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
        raise RuntimeError(f"{NAMESPACE_VARIABLE} is set, but the network namespace is shared")
    directory = (options.directory or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    directory.mkdir(exist_ok=not options.directory)
    errors = asyncio.run(record_history(options, directory))
    print(*errors, sep="\n", end="", file=sys.stderr)
    status = check_file(directory / "history.jsonl", not options.no_mutations) or 2 * bool(errors)
    if status or options.directory:
        print(f"the history and the logs are in {directory}")
    else:
        shutil.rmtree(directory)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
