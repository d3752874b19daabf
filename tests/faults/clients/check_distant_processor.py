"""Runs a distant processor across new keys, an outage of five rounds and a kill, in holdout rounds.

It fails if a record outside the outage lacks a bank, or if a result comes over two rounds after its
deadline or the outage's end:

    PYTHONPATH=tests python3 tests/faults/clients/check_distant_processor.py target/release/zkpot
"""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import AUDITOR, PUBLIC_SCHEDULE, Consortium

VALIDATOR_COUNT, ROW_COUNT, FEATURE_COUNT = 4, 128, 4
ROUND_TRIP_MS, PROXY_PORT_OFFSET = 250, 50
EDIT_ROUND, OUTAGE_ROUNDS, KILL_ROUND, LAST_ROUND = 5, range(8, 13), 15, 16
MAX_RESULT_LAG_ROUND_COUNT = 2


class Observer:
    """Follows the agent's events, and samples its memory."""

    def __init__(self, consortium):
        self.consortium, self.offset = consortium, 0
        # The banks with a receipt or a result, and the time of the last one, by event and round.
        self.banks, self.last_times = defaultdict(set), {}
        self.resident_mib, self.other_counts = Counter(), Counter()

    def observe_until(self, round_number, offset_seconds=0, is_done=lambda: False):
        consortium = self.consortium
        end_time = consortium.start_time + (round_number - 1) * consortium.round_seconds
        while time.time() < end_time + offset_seconds and not is_done():
            time.sleep(0.1)
            self.read_events()
            status = Path(f"/proc/{consortium.processes['agent'].pid}/status").read_text()
            kibibytes = int(status.partition("VmRSS:")[2].split()[0])
            self.resident_mib |= {consortium.get_open_round(): kibibytes >> 10}

    def read_events(self):
        with (self.consortium.directory / "agent.out").open("rb") as file:
            file.seek(self.offset)
            text = file.read().rpartition(b"\n")[0]
        self.offset += len(text) + bool(text)
        for event in map(json.loads, text.splitlines()):
            key = event["event"], event.get("round")
            if event.get("outcome") != "saved" and event.get("status") != "included":
                self.other_counts[(*key, event.get("step"))] += 1
            elif event["bank"] not in self.banks[key]:
                self.banks[key].add(event["bank"])
                self.last_times[key] = time.time() - self.consortium.start_time


def start_proxy(consortium):
    first_port = consortium.base_port + PROXY_PORT_OFFSET
    ports = [f"{first_port + i}:{consortium.get_api_port(i)}" for i in range(VALIDATOR_COUNT)]
    script_path = Path(__file__).resolve().with_name("delay_proxy.py")
    consortium.start_program("proxy", [sys.executable, script_path, str(ROUND_TRIP_MS), *ports])


def start_agent(consortium):
    environment = {"RAYON_NUM_THREADS": str(len(os.sched_getaffinity(0)))}
    consortium.start_process("agent", f"agent {AUDITOR} --bank-directory hosted", None, environment)


def create_ledger(consortium, bank_count, round_seconds):
    directory, host = consortium.directory, consortium.host
    consortium.create_public_benchmark(ROW_COUNT, FEATURE_COUNT, threshold=0)
    names = [f"{prefix}-{index}" for prefix in ("bank", "new") for index in range(bank_count)]
    with ThreadPoolExecutor(2 * len(os.sched_getaffinity(0))) as pool:
        list(pool.map(consortium.create_key, names))
    for name in names[:bank_count]:
        (directory / "hosted" / name).mkdir(parents=True)
        shutil.copy(directory / f"{name}.key", directory / "hosted" / name / "bank.key")
        shutil.copy(directory / "model.zkm", directory / "hosted" / name)
    (directory / "incoming").mkdir()
    for seed in range(1, LAST_ROUND + 1):
        consortium.write_rows(f"incoming/{seed:02}.csv", ROW_COUNT, FEATURE_COUNT, seed, 0)
    consortium.get_public_addresses = lambda index: (
        f"{host}:{consortium.get_peer_port(index)}",
        f"https://{host}:{consortium.base_port + PROXY_PORT_OFFSET + index}",
    )
    create_member = consortium.create_member
    consortium.create_member = lambda table, name: (
        create_member(table, name) + ('registrar = "registrar"\n' if table == "banks" else "")
    )
    tables = create_member("curators", "curator") + create_member("registrars", "registrar")
    consortium.create_genesis(VALIDATOR_COUNT, bank_count, round_seconds, "", tables + PUBLIC_SCHEDULE, 10)
    start_proxy(consortium)
    consortium.start_validators(range(VALIDATOR_COUNT))


def run_faults(consortium, observer, bank_count):
    directory = consortium.directory
    start_agent(consortium)
    consortium.start_curator()
    observer.observe_until(EDIT_ROUND, consortium.round_seconds / 2)
    rows = [f"bank-{i},{consortium.public_keys[f'new-{i}']}" for i in range(bank_count)]
    consortium.write_file("keys.csv", "\n".join(["name,public_key", *rows]))
    consortium.run_command("member replace-key --config registrar.toml --file keys.csv --routine --wait")
    for index in range(bank_count):
        (directory / f"new-{index}.key").rename(directory / f"hosted/bank-{index}/bank.key")
    observer.observe_until(OUTAGE_ROUNDS.start, -0.3)
    consortium.stop_process("proxy", signal.SIGKILL)
    observer.observe_until(OUTAGE_ROUNDS.stop, -1)
    start_proxy(consortium)
    receipts = observer.banks["submission", KILL_ROUND]
    observer.observe_until(KILL_ROUND + 1, is_done=lambda: 3 * len(receipts) >= bank_count)
    consortium.stop_process("agent", signal.SIGKILL)
    observer.read_events()
    # The kill may have cut a line off.
    os.truncate(directory / "agent.out", observer.offset)
    start_agent(consortium)
    results = observer.banks["result", LAST_ROUND]
    observer.observe_until(LAST_ROUND + 3, is_done=lambda: len(results) == bank_count)


def list_failures(consortium, observer, bank_count):
    failures, seconds = [], consortium.round_seconds
    print("round  holdout  ranked  last receipt s  results  last result s   MiB")
    for number in range(1, LAST_ROUND + 1):
        record = consortium.run_command(f"ledger show {AUDITOR} --round {number} --wait")
        ranked_count = len({entry["bank_id"] for entry in record["entries"] if entry["rank"]})
        is_holdout = "holdout" in record["benchmark"]["evaluation"]
        receipt_time = observer.last_times.get(("submission", number), 0) - (number - 1) * seconds
        result_time = observer.last_times.get(("result", number), 0)
        result_count = len(observer.banks["result", number])
        print(
            f"{number:5}{is_holdout!s:>9}{ranked_count:8}{max(0, receipt_time):16.1f}{result_count:9}"
            f"{max(0, result_time - number * seconds):15.1f}{observer.resident_mib[number]:6}"
        )
        if number in OUTAGE_ROUNDS:
            continue
        last_round = OUTAGE_ROUNDS[-1] if number + 1 in OUTAGE_ROUNDS else number
        is_late = result_time > (last_round + MAX_RESULT_LAG_ROUND_COUNT) * seconds
        if min(ranked_count, result_count) < bank_count or is_late:
            failures.append(f"round {number} lacks banks, or has late results")
        if number > EDIT_ROUND and not is_holdout:
            failures.append(f"round {number} has no holdout")
    print("Other events:", dict(observer.other_counts))
    return failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--banks", type=int, default=5000)
    parser.add_argument("--round-seconds", type=int, default=120)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with (
        tempfile.TemporaryDirectory(prefix="zkpot-distant-") as directory,
        Consortium(arguments.program.resolve(), directory) as consortium,
    ):
        create_ledger(consortium, arguments.banks, arguments.round_seconds)
        observer = Observer(consortium)
        run_faults(consortium, observer, arguments.banks)
        failures = list_failures(consortium, observer, arguments.banks)
    print(*failures or ["No bank lost a round outside the outage."], sep="\n")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
