"""Runs `zkpot submit` and `zkpot agent` on a devnet whose validators are killed, paused and wiped.

Usage: python3 check_commands.py ZKPOT NEW_DIRECTORY SEED

Writes each command and its result to calls.json, prints the findings, and fails if there is one.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

VALIDATOR_COUNT = 7
FAULT_LIMIT = 2
AGENT_BANKS = range(4)
SUBMIT_BANKS = range(4, 16)
ROUND_SECONDS = 10
# The kind and the number of targets of each round's fault, from round 2 on.
FAULTS = [
    ("kill", 2),
    ("pause", 2),
    ("wipe", 2),
    ("kill", 7),
    ("pause", 2),
    ("pause", 3),
    ("kill", 2),
    ("pause", 7),
    ("wipe", 2),
    ("kill", 4),
    ("pause", 7),
]
LAST_ROUND = len(FAULTS) + 2
# The promised 0.4 s, and 0.2 s for the start of the process.
ON_TIME_SECONDS = 0.6


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def write_rows(path: Path, rng: random.Random) -> None:
    rows = [[round(rng.gauss(), 3) for _ in range(4)] for _ in range(1000)]
    lines = [",".join(map(str, [*row, int(sum(row) + rng.gauss() > 1)])) for row in rows]
    path.write_text("\n".join(["a,b,c,d,label", *lines, ""]))


class CommandCheck:
    """The processes of one devnet, and the results of its banks' commands."""

    def __init__(self, program: Path, seed: int) -> None:
        self.program = program
        self.rng = random.Random(seed)
        self.processes: list[subprocess.Popen[bytes]] = []
        self.validators: list[dict[str, Any]] = []
        self.calls: list[dict[str, Any]] = []
        self.start_time = 0.0

    def run_command(self, arguments: str) -> dict[str, Any]:
        command = [str(self.program), "--json", *arguments.split()]
        start_time = time.time()
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        report = json.loads(result.stdout.splitlines()[-1])
        times = {"start_time": start_time, "end_time": time.time()}
        return {**report, **times, "arguments": arguments, "exit_status": result.returncode}

    def require_success(self, arguments: str) -> dict[str, Any]:
        report = self.run_command(arguments)
        if report["exit_status"] != 0:
            raise RuntimeError(f"command failed: {report}")
        return report

    def start_process(self, name: str, arguments: str) -> subprocess.Popen[bytes]:
        with Path(f"{name}.out").open("ab") as output, Path(f"{name}.log").open("ab") as log:
            command = [str(self.program), "--json", *arguments.split()]
            process = subprocess.Popen(command, stdout=output, stderr=log)
        self.processes.append(process)
        return process

    def get_deadline(self, round_number: int) -> float:
        return self.start_time + round_number * ROUND_SECONDS

    def start_devnet(self) -> None:
        write_rows(Path("rows.csv"), self.rng)
        self.require_success("benchmark create rows.csv --label-column label --output rows.zkb")
        for bank in range(SUBMIT_BANKS.stop):
            write_rows(Path("rows.csv"), self.rng)
            self.require_success(f"model train rows.csv --benchmark rows.zkb --output {bank}.zkm")
        devnet = self.start_process(
            "devnet",
            f"devnet --directory devnet --benchmark rows.zkb --validators {VALIDATOR_COUNT} "
            f"--banks {SUBMIT_BANKS.stop} --round-seconds {ROUND_SECONDS}",
        )
        while devnet.poll() is None and not Path("devnet.out").read_text().endswith("\n"):
            time.sleep(0.1)
        self.validators = json.loads(Path("devnet.out").read_text())["validators"]
        genesis = self.require_success("genesis show devnet/genesis.zkc")
        self.start_time = genesis["timing"]["start_time_ms"] / 1000

    def inject_fault(self, kind: str, index: int, start_time: float, duration: float) -> None:
        sleep_until(start_time)
        validator, directory = self.validators[index], f"devnet/validator-{index}"
        os.kill(validator["process_id"], signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        time.sleep(duration)
        if kind == "pause":
            os.kill(validator["process_id"], signal.SIGCONT)
            return
        if kind == "wipe":
            shutil.rmtree(f"{directory}/data")
        arguments = f"validator --config {directory}/validator.toml"
        validator["process_id"] = self.start_process(f"validator-{index}", arguments).pid

    def run_agent(self, bank: int, kill_times: list[float]) -> None:
        arguments = f"agent --config devnet/bank-{bank}/bank.toml --model {bank}.zkm"
        for kill_time in kill_times:
            process = self.start_process(f"agent-{bank}", arguments)
            sleep_until(kill_time)
            process.kill()
            process.wait()
        process = self.start_process(f"agent-{bank}", f"{arguments} --last-round {LAST_ROUND}")
        process.wait(self.get_deadline(LAST_ROUND) + 60 - time.time())

    def submit_model(self, bank: int, round_number: int, offset_seconds: float) -> None:
        """A third of the banks prove inside `submit`."""
        config, source = f"--config devnet/bank-{bank}/bank.toml", f"--model {bank}.zkm"
        deadline = self.get_deadline(round_number)
        if bank % 3 != 0:
            sleep_until(deadline - ROUND_SECONDS + bank / 4)
            path = f"{bank}-{round_number}.submission"
            self.require_success(f"prove {config} {source} --round {round_number} --output {path}")
            source = f"--submission {path}"
        sleep_until(deadline + offset_seconds)
        call = self.run_command(f"submit {config} {source}")
        self.calls.append({**call, "stage": "first"})
        if call.get("outcome") == "unknown":
            self.require_success(f"ledger show {config} --round {call['round']} --wait")
            call = self.run_command(f"submit {config} --submission {call['submission_file']}")
            self.calls.append({**call, "stage": "settle"})

    def run_rounds(self) -> None:
        rng = self.rng
        with ThreadPoolExecutor(max_workers=256) as pool:
            tasks = []
            for bank in AGENT_BANKS:
                # Half of the agents are killed while they prove or send, as each round opens.
                rounds = range(1, LAST_ROUND) if bank % 2 else range(0)
                times = [self.get_deadline(number) + rng.uniform(0, 1) for number in rounds]
                tasks.append(pool.submit(self.run_agent, bank, times))
            for number, (kind, target_count) in enumerate(FAULTS, start=2):
                offset = rng.uniform(-1.5, -0.7)
                # Without a quorum, the fault outlasts the 5 s for which `submit` waits.
                duration = rng.uniform(2, 7) if target_count <= FAULT_LIMIT else 7.5
                windows = [(offset - 0.03, offset), (-2, -0.6), (-0.6, 0.6)]
                if number == LAST_ROUND - 1:
                    # This fault interrupts the calls for so long that they end as `unknown`.
                    duration, windows = 30, windows[:1]
                start_time = self.get_deadline(number) + offset
                for index in rng.sample(range(VALIDATOR_COUNT), target_count):
                    tasks.append(pool.submit(self.inject_fault, kind, index, start_time, duration))
                for bank in SUBMIT_BANKS:
                    window = rng.choice(windows)
                    tasks.append(pool.submit(self.submit_model, bank, number, rng.uniform(*window)))
            for task in tasks:
                task.result()

    def read_route(self, validator: dict[str, Any], route: str) -> Any:
        """Returns the JSON response, or `None` for `not_found`."""
        try:
            with build_opener(ProxyHandler({})).open(validator["api_url"] + route) as response:
                return json.load(response)
        except HTTPError as error:
            if json.load(error)["code"] != "not_found":
                raise
            return None

    def check_call(self, call: dict[str, Any]) -> str | None:
        outcome = call.get("outcome")
        if outcome is None:
            return "has no outcome"
        route = f"/v1/records/{call['round']}/entries/{call['submission_id']}"
        is_recorded = self.read_route(self.validators[0], route) is not None
        if outcome != "unknown" and is_recorded != (outcome == "saved"):
            return f"is {outcome}, but is_recorded is {is_recorded}"
        if call["stage"] == "agent":
            return None
        if (call["exit_status"] == 0) != (outcome == "saved"):
            return "has the wrong exit status"
        if call["stage"] == "settle":
            return "is unknown after finality" if outcome == "unknown" else None
        margin = self.get_deadline(call["round"]) - call["start_time"]
        if margin < 0 and is_recorded:
            return "is late, but recorded"
        is_on_time = margin >= ON_TIME_SECONDS and "--model" not in call["arguments"]
        if not is_on_time or outcome == "saved":
            return None
        if call["error_code"] == "late":
            return f"started {margin:.2f} s before the deadline, but is late"
        return "is on time, but not saved" if FAULTS[call["round"] - 2][1] <= FAULT_LIMIT else None

    def collect_findings(self) -> list[str]:
        findings = []
        for number in range(1, LAST_ROUND + 1):
            route = f"/v1/records/{number}?wait_ms=30000"
            records = [self.read_route(validator, route)["record"] for validator in self.validators]
            if any(record != records[0] for record in records):
                findings.append(f"the validators show different records for round {number}")
        for bank in AGENT_BANKS:
            events = list(map(json.loads, Path(f"agent-{bank}.out").read_text().splitlines()))
            self.calls += [{**event, "stage": "agent"} for event in events if "outcome" in event]
            included = {event["round"] for event in events if event.get("status") == "included"}
            if missing := set(range(2, LAST_ROUND)) - included:
                findings.append(f"agent {bank} has no included result for rounds {missing}")
            findings += [str(event) for event in events if event["event"] == "broken_promise"]
        Path("calls.json").write_text(json.dumps(self.calls))
        for call in self.calls:
            if finding := self.check_call(call):
                findings.append(f"{finding}: { {**call, 'receipt': None} }")
        print(Counter((call["stage"], call.get("outcome")) for call in self.calls))
        print(self.require_success("audit --config devnet/bank-0/bank.toml"))
        return findings

    def stop_processes(self) -> None:
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in self.processes:
            process.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("seed", type=int)
    options = parser.parse_args()
    check = CommandCheck(options.program.resolve(), options.seed)
    options.directory.mkdir()
    os.chdir(options.directory)
    try:
        check.start_devnet()
        check.run_rounds()
        all_findings = check.collect_findings()
    finally:
        check.stop_processes()
    print(*all_findings, f"{len(all_findings)} findings", sep="\n")
    sys.exit(bool(all_findings))
