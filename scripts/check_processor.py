"""Runs one agent for many banks across a configuration change, a `kill -9` and a new holdout.

It fails if a final record lacks a hosted bank, or if the agent exceeds its limits on memory and
connections. It prints what each round cost the agent. The defaults are the full size:

    PYTHONPATH=tests python3 scripts/check_processor.py target/release/zkpot
"""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from harness import AUDITOR, PUBLIC_SCHEDULE, Consortium

MAX_RESIDENT_MIB = 1536
MAX_CONNECTIONS_PER_VALIDATOR = 6
FEATURE_COUNT = 8
CHANGE_ROUND = 2
KILL_ROUND = 3
SAMPLE_INTERVAL_SECONDS = 0.1
TCP_ESTABLISHED = "01"


@dataclass
class RoundUsage:
    """What the agent used while one round was open. The last four fields are peaks."""

    cpu_seconds: float = 0
    # From the round's opening.
    last_receipt_seconds: float = 0
    # From its deadline.
    last_result_seconds: float = 0
    resident_mib: int = 0
    thread_count: int = 0
    descriptor_count: int = 0
    connection_count: int = 0


@dataclass
class Observer:
    """Follows the agent's events, and samples its process."""

    consortium: Consortium
    program: Path
    usage: dict[int, RoundUsage] = field(default_factory=dict)
    # By the event's name and its round.
    event_counts: Counter[tuple[str, int]] = field(default_factory=Counter)
    problems: list[str] = field(default_factory=list)
    start_time: float = 0
    startup_seconds: float = 0
    output_offset: int = 0
    cpu_seconds: float = 0

    def start_agent(self, last_round: int) -> None:
        options = f"--bank-directory hosted --last-round {last_round}"
        environment = {"RAYON_NUM_THREADS": str(len(os.sched_getaffinity(0)))}
        self.start_time, self.cpu_seconds = time.time(), 0
        self.consortium.start_process(
            "agent", f"agent --config bank-0.toml {options}", self.program, environment
        )

    def get_usage(self, round_number: int) -> RoundUsage:
        return self.usage.setdefault(round_number, RoundUsage())

    def take_sample(self) -> None:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        self.read_events()
        # The process may have exited.
        with suppress(OSError, KeyError):
            self.read_process(Path(f"/proc/{self.consortium.processes['agent'].pid}"))

    def read_events(self) -> None:
        consortium = self.consortium
        with (consortium.directory / "agent.out").open("rb") as file:
            file.seek(self.output_offset)
            text = file.read().rpartition(b"\n")[0]
        self.output_offset += len(text) + bool(text)
        for event in map(json.loads, text.splitlines()):
            name, round_number = event["event"], event.get("round", 0)
            self.event_counts[name, round_number] += 1
            age = time.time() - consortium.start_time - round_number * consortium.round_seconds
            if name == "bank_added":
                self.startup_seconds = time.time() - self.start_time
            elif name == "submission" and event["outcome"] == "saved":
                self.get_usage(round_number).last_receipt_seconds = age + consortium.round_seconds
            elif name == "result" and event["status"] == "included":
                self.get_usage(round_number).last_result_seconds = age
            elif name != "registration" or event["outcome"] != "saved":
                self.problems.append(json.dumps(event))

    def read_process(self, path: Path) -> None:
        usage = self.get_usage(self.consortium.get_open_round())
        status = dict(line.split(":", 1) for line in (path / "status").read_text().splitlines())
        usage.resident_mib = max(usage.resident_mib, int(status["VmHWM"].split()[0]) // 1024)
        usage.thread_count = max(usage.thread_count, int(status["Threads"]))
        ticks = (path / "stat").read_text().rpartition(")")[2].split()[11:13]
        cpu_seconds = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        usage.cpu_seconds += cpu_seconds - self.cpu_seconds
        self.cpu_seconds = cpu_seconds
        targets = []
        for link in (path / "fd").iterdir():
            with suppress(OSError):
                targets.append(str(link.readlink()))
        usage.descriptor_count = max(usage.descriptor_count, len(targets))
        sockets = (line.split() for line in (path / "net/tcp").read_text().splitlines()[1:])
        peers = Counter(
            row[2]
            for row in sockets
            if row[3] == TCP_ESTABLISHED and f"socket:[{row[9]}]" in targets
        )
        usage.connection_count = max([usage.connection_count, *peers.values()])


def create_consortium(consortium: Consortium, arguments: argparse.Namespace) -> None:
    consortium.create_public_benchmark(arguments.rows, FEATURE_COUNT)
    if arguments.trees:
        (consortium.directory / "model.zkm").unlink()
        options = f"--benchmark public.zkb --trees {arguments.trees} --output model.zkm"
        consortium.run_command(f"model train public.csv {options}")
    names = [f"bank-{index}" for index in range(arguments.members)]
    with ThreadPoolExecutor(2 * len(os.sched_getaffinity(0))) as pool:
        list(pool.map(consortium.create_key, names))
    for name in names[: arguments.banks]:
        directory = consortium.directory / "hosted" / name
        directory.mkdir(parents=True)
        shutil.copy(consortium.directory / f"{name}.key", directory / "bank.key")
        shutil.copy(consortium.directory / "model.zkm", directory)
    consortium.create_genesis(
        arguments.validators,
        arguments.members,
        arguments.round_seconds,
        tables=consortium.create_member("curators", "curator") + PUBLIC_SCHEDULE,
        start_delay_seconds=5 + arguments.members // 1000,
    )
    consortium.start_validators(range(arguments.validators))


def run_rounds(observer: Observer, arguments: argparse.Namespace) -> None:
    consortium, counts = observer.consortium, observer.event_counts

    def observe_until(round_number: int, event_name: str, count: int) -> None:
        while counts[event_name, round_number] < count:
            if consortium.get_open_round() > round_number:
                raise TimeoutError(f"round {round_number} lacks events: {observer.problems[:5]}")
            observer.take_sample()

    observer.start_agent(arguments.rounds)
    if not arguments.steady:
        observe_until(1, "registration", arguments.banks)
        consortium.start_curator()
        consortium.write_rows("rows.csv", arguments.rows, FEATURE_COUNT, seed=1)
        os.utime(consortium.directory / "rows.csv", (0, 0))
        (consortium.directory / "rows.csv").rename(consortium.directory / "incoming/rows.csv")
        observe_until(CHANGE_ROUND, "submission", 1)
        edit = f'add_bank = {{ name = "new", public_key = "{consortium.create_key("new")}" }}'
        consortium.submit_change([edit], range(arguments.validators), waits_for_record=False)
        observe_until(KILL_ROUND, "submission", (arguments.banks + 2) // 3)
        consortium.stop_process("agent", signal.SIGKILL)
        observer.read_events()
        # The kill may have cut a line off.
        os.truncate(consortium.directory / "agent.out", observer.output_offset)
        observer.start_agent(arguments.rounds)
    while consortium.processes["agent"].poll() is None:
        if consortium.get_open_round() > arguments.rounds + 10:
            raise TimeoutError(f"the agent has not ended: {observer.problems[:5]}")
        observer.take_sample()
    observer.read_events()


def list_failures(observer: Observer, arguments: argparse.Namespace) -> list[str]:
    consortium, failures = observer.consortium, observer.problems[:10]
    records = [
        consortium.run_command(f"ledger show {AUDITOR} --round {round_number} --wait")
        for round_number in range(1, arguments.rounds + 1)
    ]
    for round_number, record in enumerate(records, 1):
        if sorted(entry["bank_id"] for entry in record["entries"]) != list(range(arguments.banks)):
            failures.append(f"round {round_number} has {len(record['entries'])} submissions")
        if observer.event_counts["result", round_number] < arguments.banks:
            failures.append(f"round {round_number} lacks results")
    if (count := sum(len(record["registrations"]) for record in records)) != arguments.banks:
        failures.append(f"the records have {count} registrations")
    if not arguments.steady:
        if records[0]["configuration_hash"] == records[-1]["configuration_hash"]:
            failures.append("the configuration has not changed")
        if "holdout" not in records[-1]["benchmark"]["evaluation"]:
            failures.append("the last round has no holdout")
    if (peak := max(usage.resident_mib for usage in observer.usage.values())) > MAX_RESIDENT_MIB:
        failures.append(f"the agent used {peak} MiB")
    peak = max(usage.connection_count for usage in observer.usage.values())
    if not 1 <= peak <= MAX_CONNECTIONS_PER_VALIDATOR:
        failures.append(f"the agent had {peak} connections to one validator")
    if exit_status := consortium.processes["agent"].returncode:
        failures.append(f"the agent exited with status {exit_status}")
    return failures


def print_usage(observer: Observer, bank_count: int) -> None:
    print(f"The last start took {observer.startup_seconds:.2f} s.")
    print("round  CPU ms/bank  receipts s  results s   MiB  threads  descriptors  connections")
    for round_number, usage in sorted(observer.usage.items()):
        print(
            f"{round_number:5}{1000 * usage.cpu_seconds / bank_count:13.1f}"
            f"{usage.last_receipt_seconds:12.1f}{usage.last_result_seconds:11.1f}"
            f"{usage.resident_mib:6}{usage.thread_count:9}{usage.descriptor_count:13}"
            f"{usage.connection_count:13}"
        )
    paths = list((observer.consortium.directory / "hosted/bank-0/state").rglob("*"))
    kibibytes = sum(path.lstat().st_blocks for path in paths) // 2
    print(f"One bank's state has {len(paths)} files and directories, with {kibibytes} KiB.")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--banks", type=int, default=3000, help="the hosted banks")
    parser.add_argument("--members", type=int, default=12000)
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--round-seconds", type=int, default=90)
    parser.add_argument("--rows", type=int, default=200)
    parser.add_argument("--trees", type=int, help="host forests instead of logistic regressions")
    parser.add_argument("--ledger-program", type=Path, help="another binary for all but the agent")
    parser.add_argument("--steady", action="store_true", help="no change, kill or holdout")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with (
        tempfile.TemporaryDirectory(prefix="zkpot-processor-") as directory,
        Consortium(arguments.ledger_program or arguments.program, directory) as consortium,
    ):
        create_consortium(consortium, arguments)
        observer = Observer(consortium, arguments.program.resolve())
        try:
            run_rounds(observer, arguments)
        finally:
            print_usage(observer, arguments.banks)
        failures = list_failures(observer, arguments)
    print(*failures or ["Every record has every hosted bank once."], sep="\n")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
