"""Runs two agents for the same banks, and kills them and validators around deadlines.

It checks the agents' events and stored receipts against the final records, then damages the
validators' record indexes and compares their answers:

    PYTHONPATH=tests python3 tests/faults/clients/check_overlapping_processors.py ZKPOT_BINARY
"""

import argparse
import json
import os
import random
import shutil
import signal
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from harness import AUDITOR, Consortium

AGENTS = ("agent-a", "agent-b")
VALIDATOR_COUNT = 4
# A record needs 64 entries to get an index file.
BANK_COUNT = 80
ROUND_SECONDS = 14


def create_consortium(consortium: Consortium, arguments: argparse.Namespace) -> None:
    consortium.validator_settings += 'api_access = "public"\n'
    consortium.create_public_benchmark(64, 4)
    for index in range(BANK_COUNT):
        consortium.create_key(f"bank-{index}")
        for agent in AGENTS:
            directory = consortium.directory / agent / f"bank-{index}"
            directory.parent.mkdir(exist_ok=True)
            if agent != AGENTS[0] and not arguments.copies:
                directory.symlink_to(consortium.directory / AGENTS[0] / directory.name)
                continue
            directory.mkdir()
            shutil.copy(consortium.directory / f"bank-{index}.key", directory / "bank.key")
            shutil.copy(consortium.directory / "model.zkm", directory)
    program = consortium.program
    consortium.program = (arguments.old_program or program).resolve()
    consortium.create_genesis(VALIDATOR_COUNT, BANK_COUNT, ROUND_SECONDS)
    consortium.start_validators(range(VALIDATOR_COUNT))
    consortium.program = program
    if arguments.old_program:
        consortium.stop_validator(0)
        consortium.start_validators([0])


def start_agents(consortium: Consortium) -> None:
    for index, name in enumerate(AGENTS):
        if name not in consortium.processes:
            arguments = f"agent --config bank-{index}.toml --bank-directory {name}"
            consortium.start_process(name, arguments)


def kill_agents(consortium: Consortium, names: list[str]) -> None:
    for name in names:
        consortium.stop_process(name, signal.SIGKILL)
        # The kill may have cut a line off.
        path = consortium.directory / f"{name}.out"
        os.truncate(path, path.read_bytes().rfind(b"\n") + 1)


def disturb_deadline(consortium: Consortium, number: int, generator: random.Random) -> None:
    """Starts both agents just before the deadline of round `number`, and then injects faults."""
    consortium.sleep_until_open(number, -1)
    kill_agents(consortium, list(AGENTS))
    consortium.wait_until_ready(range(VALIDATOR_COUNT))
    absent, victim = generator.sample(range(VALIDATOR_COUNT), 2)
    is_wiped = generator.random() < 0.5
    lead_seconds = generator.uniform(0.2, 2.5)

    def replace_quorum_member() -> None:
        consortium.stop_validator(victim)
        if is_wiped:
            consortium.delete_data(victim)
        consortium.start_validator(victim)
        consortium.start_validator(absent)

    killed = generator.sample(AGENTS, generator.randint(1, 2))
    kill_offset = generator.uniform(max(0.2 - lead_seconds, -0.6), 0.2)
    steps = [
        (-5.0, lambda: consortium.stop_validator(absent)),
        (-lead_seconds, lambda: start_agents(consortium)),
        (generator.uniform(-lead_seconds, 0.3), replace_quorum_member),
        (kill_offset, lambda: kill_agents(consortium, killed)),
        (kill_offset + generator.uniform(0.05, 3), lambda: start_agents(consortium)),
    ]
    for offset_seconds, step in sorted(steps, key=lambda entry: entry[0]):
        consortium.sleep_until_open(number + 1, offset_seconds)
        step()


def check_outcomes(consortium: Consortium, records: dict[int, Any], copies: bool) -> list[str]:
    failures, counts = [], Counter[tuple[int, str]]()
    recorded = {entry["submission_id"] for each in records.values() for entry in each["entries"]}
    outcomes = defaultdict(set)
    for agent in AGENTS:
        for event in consortium.read_events(agent):
            if event["event"] == "broken_promise":
                failures.append(json.dumps(event))
            if event.get("round") not in records:
                continue
            counts[event["round"], event.get("outcome", event.get("status", event["event"]))] += 1
            if event["event"] == "submission":
                outcomes[event["submission_id"]].add(event["outcome"])
    for transaction_id, reported in outcomes.items():
        is_recorded = transaction_id in recorded
        if "saved" in reported and not is_recorded or "refused" in reported and is_recorded:
            failures.append(f"{transaction_id} has {reported}, and {is_recorded=} ({copies=})")
    for number, record in records.items():
        bank_count = len({entry["bank_id"] for entry in record["entries"]})
        events = {name: count for (other, name), count in counts.items() if other == number}
        print(f"round {number}: {len(record['entries'])} entries of {bank_count} banks; {events}")
        if number % 2 == 1 and bank_count != BANK_COUNT:
            failures.append(f"the undisturbed round {number} has {bank_count} banks")
    return failures


def check_receipts(consortium: Consortium, records: dict[int, Any]) -> list[str]:
    """Verifies each stored receipt of every eighth bank."""
    recorded = {entry["submission_id"] for each in records.values() for entry in each["entries"]}
    paths = sorted(consortium.directory.glob("agent-*/bank-*/state/banks/*/submissions/*/*.receipt"))
    failures = [] if paths else ["the agents have stored no receipt"]
    for path in paths[::8]:
        report = consortium.run_command(f"receipt verify {AUDITOR} {path}")
        if report["round"] in records and report["submission_id"] not in recorded:
            failures.append(f"the record lacks the transaction of {path}")
    print(f"verified {len(paths[::8])} of {len(paths)} receipts")
    return failures


def check_indexes(consortium: Consortium, records: dict[int, Any], generator: random.Random) -> list[str]:
    """Compares validator 0's answers before and after each kind of damage to its indexes."""
    paths = [f"/v1/banks/{bank}/results?limit={len(records)}" for bank in (0, 41, 79, 80, 9999)]
    for number, record in records.items():
        paths.append(f"/v1/records/{number}/transactions?first_index=33")
        for transaction_id in [e["submission_id"] for e in record["entries"][::13]] + ["7" * 64]:
            path = f"/v1/records/{number}/entries/{transaction_id}"
            paths += [path, f"{path}/adjacent"]
    expected = [consortium.fetch_path(0, path) for path in paths]
    directory = consortium.get_data_directory(0) / "record-indexes"

    def flip_bits() -> None:
        for path in directory.iterdir():
            content = bytearray(path.read_bytes())
            content[generator.randrange(len(content))] ^= 1
            path.write_bytes(content)

    def rotate_files() -> None:
        files = sorted(directory.iterdir())
        contents = [path.read_bytes() for path in files]
        for path, content in zip(files, contents[1:] + contents[:1], strict=True):
            path.write_bytes(content)

    def truncate_files() -> None:
        for path in directory.iterdir():
            os.truncate(path, generator.randrange(path.stat().st_size))

    def delete_directory() -> None:
        shutil.rmtree(directory)

    def replace_directory_by_file() -> None:
        delete_directory()
        directory.touch()

    def restart_validator() -> None:
        consortium.stop_validator(0)
        consortium.start_validators([0])

    failures = [] if len(list(directory.iterdir())) > 1 else ["there are too few index files"]
    damages = (flip_bits, rotate_files, truncate_files, delete_directory, replace_directory_by_file)
    for damage in (*damages, restart_validator):
        damage()
        for path, response in zip(paths, expected, strict=True):
            if (actual := consortium.fetch_path(0, path)) != response:
                failures.append(f"after {damage.__name__}, {path} returns {actual!r:.200}")
    print(f"compared {len(paths)} responses: {Counter(status for status, _ in expected)}")
    return failures


def run_trial(consortium: Consortium, arguments: argparse.Namespace) -> list[str]:
    generator = random.Random(arguments.seed)
    create_consortium(consortium, arguments)
    start_agents(consortium)
    for number in range(2, arguments.rounds, 2):
        disturb_deadline(consortium, number, generator)
    consortium.sleep_until_open(arguments.rounds + 1, 3)
    records = {
        number: consortium.run_command(f"ledger show {AUDITOR} --round {number} --wait")
        for number in range(1, arguments.rounds + 1)
    }
    kill_agents(consortium, list(AGENTS))
    consortium.wait_until_ready(range(VALIDATOR_COUNT))
    failures = check_outcomes(consortium, records, arguments.copies)
    failures += check_receipts(consortium, records) + check_indexes(consortium, records, generator)
    for option in ("", "--payments-only"):
        report = consortium.run_command(f"audit {AUDITOR} --first-round 1 {option}")
        print(f"audit {option}: {report['result']}, {report['proof_count']} proofs")
    logs = consortium.directory.glob("*.log")
    return failures + [f"{path.name} has a panic" for path in logs if "panick" in path.read_text()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=11, help="an odd number")
    parser.add_argument(
        "--old-program",
        type=Path,
        help="creates the genesis, with its rules version, and runs validators until their restart",
    )
    parser.add_argument("--copies", action="store_true", help="gives each agent its own states")
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    directory = tempfile.mkdtemp()
    with Consortium(arguments.program, directory, arguments.base_port) as consortium:
        failures = run_trial(consortium, arguments)
    print(*failures[:20], f"{len(failures)} failures", sep="\n")
    if failures:
        print(f"the logs are in {directory}")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
