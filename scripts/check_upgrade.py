#!/usr/bin/env python3
"""Upgrades a running consortium from the previous release, and checks that no bank loses a round.

That release creates all files and runs the validators and one agent per bank. Half of the banks are
upgraded first, then the validators, one at a time while others are down, and then all other banks
but one. The operators then activate the newest rules. The remaining bank and its reads must work
until then. Afterwards its agent must report an error in each round, and its reads must be complete
or fail.

Each release schedules one holdout. With --rolling, a curator supplies one for each round instead,
and is upgraded after half of the validators.
"""

import argparse
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
from pathlib import Path
from typing import Any

from harness import AUDITOR, PUBLIC_SCHEDULE, Consortium

FEATURE_COUNT = 8
ROW_COUNT = 500
READY_TIMEOUT_SECONDS = 120
OPERATOR = "--config operator-0.toml"
# The rounds from a holdout's cut-off to its first use, in which the curator releases it.
RELEASE_ROUND_COUNT = 3
NEW_RULES_VERSION = 5
RULES_EDIT = f"[[edits]]\nset_rules_version = {NEW_RULES_VERSION}"
MODEL_OPTIONS = ["", "--hidden 4", "--trees 3 --leaves 4"]
ROLLING_MODEL_OPTIONS = ["--trees 3 --leaves 4", "--trees 20 --leaves 16", "--hidden 4"]
# The rounds after the activation in which a rolling holdout must be announced, released and used.
ROLLING_ROUND_COUNT = 6


class Upgrade:
    def __init__(self, consortium: Consortium, arguments: argparse.Namespace) -> None:
        self.consortium = consortium
        self.old_program: Path = arguments.old.resolve()
        self.new_program: Path = arguments.new.resolve()
        self.down_count: int = arguments.down
        self.is_rolling: bool = arguments.rolling
        self.has_ended = threading.Event()
        self.generator = random.Random(arguments.seed)
        self.bank_names = [f"bank-{index}" for index in range(arguments.banks)]
        self.curator_key = ""
        self.failures: list[str] = []

    def check_condition(self, is_met: bool, failure: str) -> None:
        if not is_met:
            self.failures.append(failure)

    def report_progress(self, message: str) -> None:
        print(f"round {self.consortium.get_open_round()}: {message}", flush=True)

    def describe_holdout(self, name: str, cutoff_round: int) -> str:
        return (
            f'[[benchmarks]]\nevaluation = "holdout"\nfile = "{name}.zkb"\n'
            f"cutoff_round = {cutoff_round}\nfirst_round = {cutoff_round + RELEASE_ROUND_COUNT}\n"
            f'curator = "{self.curator_key}"'
        )

    def start_agent(self, index: int) -> None:
        self.consortium.start_agent(index, f"bank-{index}.zkm")

    def start_old_release(self, validator_count: int, round_seconds: int) -> None:
        consortium = self.consortium
        holdout_options = "--schema-from public.zkb --holdout"
        commands = {
            "public.zkb": "benchmark create --label-column label",
            "old-holdout.zkb": f"benchmark create {holdout_options}",
            "new-holdout.zkb": f"benchmark create {holdout_options}",
        }
        model_options = ROLLING_MODEL_OPTIONS if self.is_rolling else MODEL_OPTIONS
        for index, name in enumerate(self.bank_names):
            options = model_options[index % len(model_options)]
            commands[f"{name}.zkm"] = f"model train --benchmark public.zkb {options}"
        for seed, (output, command) in enumerate(commands.items()):
            consortium.write_rows("rows.csv", ROW_COUNT, FEATURE_COUNT, seed)
            consortium.run_command(f"{command} rows.csv --output {output}")
        self.curator_key = consortium.create_client("curator")
        tables = PUBLIC_SCHEDULE + (
            consortium.create_member("curators", "curator")
            if self.is_rolling
            else self.describe_holdout("old-holdout", 1)
        )
        consortium.create_genesis(
            validator_count, len(self.bank_names), round_seconds, tables=tables
        )
        consortium.start_validators(range(validator_count))
        consortium.sleep_until_open(1)
        for index in range(consortium.bank_count):
            self.start_agent(index)
        if self.is_rolling:
            consortium.start_curator()
            threading.Thread(target=self.write_holdout_files, daemon=True).start()
        else:
            self.release_holdout("old-holdout")

    def write_holdout_files(self) -> None:
        """Gives the curator a file in each round. The first follows the banks' registrations."""
        consortium = self.consortium
        while not self.has_ended.wait(consortium.round_seconds):
            round_number, path = consortium.get_open_round(), consortium.directory / "holdout.csv"
            consortium.write_rows(path.name, ROW_COUNT, FEATURE_COUNT, 1000 + round_number)
            os.utime(path, (0, 0))
            path.rename(consortium.directory / f"incoming/{round_number:04}.csv")

    def release_holdout(self, name: str) -> None:
        self.consortium.run_command(f"benchmark release {name}.zkb --config curator.toml --wait")
        self.report_progress(f"released {name}")

    def upgrade_validator(self, index: int) -> None:
        """Stops the validators around a deadline, when one round is sealed and all agents submit.

        The others stay down until the upgraded validator is ready and that round is final.
        """
        consortium = self.consortium
        others = [other for other in range(consortium.validator_count) if other != index]
        down_indexes = sorted(self.generator.sample(others, self.down_count))
        closing_round = consortium.get_open_round()
        consortium.sleep_until_open(closing_round + 1, self.generator.uniform(-0.2, 0.2))
        for other in down_indexes:
            consortium.stop_validator(other, signal.SIGKILL)
        consortium.stop_validator(index, signal.SIGTERM)
        consortium.sleep_until_open(closing_round + 1, consortium.round_seconds / 5)
        consortium.start_validator(index)
        consortium.wait_until_ready([index], READY_TIMEOUT_SECONDS)
        self.read_record(closing_round)
        for other in down_indexes:
            consortium.start_validator(
                other, self.new_program if other < index else self.old_program
            )
        consortium.wait_until_ready(down_indexes, READY_TIMEOUT_SECONDS)
        self.report_progress(f"upgraded validator {index} while {down_indexes} were down")

    def check_early_activation(self, old_index: int) -> None:
        self.consortium.write_file("early.toml", RULES_EDIT)
        command = f"change propose early.toml {OPERATOR} --output early.change"
        exit_status, report = self.consortium.try_command(command)
        self.check_condition(
            exit_status != 0 and f"validator-{old_index}" in str(report),
            f"`change propose` did not name validator {old_index}, which is not upgraded: {report}",
        )

    def upgrade_banks(self, first_index: int) -> None:
        """Upgrades every second bank from `first_index` on, but never the last one."""
        self.consortium.sleep_until_open(self.consortium.get_open_round() + 1)
        indexes = range(first_index, len(self.bank_names) - 1, 2)
        for index in indexes:
            self.consortium.stop_process(self.bank_names[index], signal.SIGTERM)
            self.start_agent(index)
        self.report_progress(f"upgraded banks {list(indexes)}")

    def upgrade_curator(self) -> None:
        self.consortium.stop_process("curator", signal.SIGTERM)
        self.consortium.start_curator()
        self.report_progress("upgraded the curator")

    def schedule_new_holdout(self) -> int:
        """Returns its first round."""
        cutoff_round = self.consortium.get_open_round() + 3
        self.submit_change("holdout", self.describe_holdout("new-holdout", cutoff_round))
        self.release_holdout("new-holdout")
        return cutoff_round + RELEASE_ROUND_COUNT

    def check_rolling_holdouts(self, records: list[Any], activation_round: int) -> None:
        """Each rules version must have used a new holdout in at least half of its rounds."""
        for part in records[: activation_round - 1], records[activation_round - 1 :]:
            count = len({record["benchmark"]["digest"] for record in part})
            summary = f"rounds {part[0]['round']} to {part[-1]['round']} used {count} benchmarks"
            self.check_condition(2 * count >= len(part), summary)
            print(summary)

    def submit_change(self, name: str, tables: str) -> int:
        """Returns the round in which the change takes effect."""
        consortium = self.consortium
        activation_round = consortium.submit_change([], range(consortium.validator_count), tables)
        self.report_progress(f"change {name} takes effect in round {activation_round}")
        return activation_round

    def read_record(self, round_number: int) -> Any:
        command = f"ledger show {AUDITOR} --round {round_number} --wait"
        return self.consortium.run_command(command)

    def read_records(self, last_round: int) -> list[Any]:
        return [self.read_record(number) for number in range(1, last_round + 1)]

    def check_bank(self, name: str, records: list[Any], activation_round: int) -> None:
        events = self.consortium.read_events(name)
        registrations = [
            (record["round"], row["commitment"])
            for record in records
            for row in record["registrations"]
            if row["bank"] == name
        ]
        self.check_condition(
            [round_number for round_number, _ in registrations] == [1],
            f"{name} has the registrations {registrations}, expected one in round 1",
        )
        for record in records:
            prefix = f"round {record['round']}, {name}"
            entries = [entry for entry in record["entries"] if entry["bank"] == name]
            round_events = [event for event in events if event.get("round") == record["round"]]
            saved_ids = {
                event["submission_id"]
                for event in round_events
                if event["event"] == "submission" and event["outcome"] == "saved"
            }
            missing_ids = saved_ids - {entry["submission_id"] for entry in entries}
            self.check_condition(not missing_ids, f"{prefix}: saved but missing: {missing_ids}")
            refused_ids = {
                event["submission_id"]
                for event in round_events
                if event["event"] == "submission" and event["outcome"] == "refused"
            }
            wrong_ids = (refused_ids - saved_ids) & {entry["submission_id"] for entry in entries}
            self.check_condition(not wrong_ids, f"{prefix}: refused but recorded: {wrong_ids}")
            errors = [event["message"] for event in round_events if event.get("message")]
            is_scored = any(
                entry["rank"] is not None and (1, entry["commitment"]) in registrations
                for entry in entries
            )
            if name == self.bank_names[-1] and record["round"] >= activation_round:
                # The previous release stops at a rules version that it does not implement.
                self.check_condition(
                    not entries and bool(errors),
                    f"{prefix}: expected only an error, but got {entries} and the errors {errors}",
                )
            else:
                self.check_condition(
                    is_scored,
                    f"{prefix}: the registered model is not scored; the agent's errors: {errors}",
                )

    def check_audit(self, records: list[Any]) -> int:
        """Returns the total rewards of `records`, which start with round 1."""
        last_round = len(records)
        consortium, selection = self.consortium, f"{AUDITOR} --last-round {last_round}"
        audit = consortium.run_command(f"audit {selection}")
        proof_count = sum(len(record["entries"]) for record in records)
        expected = ("passed", 1, proof_count, records[-1]["record_hash"])
        actual = (audit["result"], audit["first_round"], audit["proof_count"], audit["record_hash"])
        self.check_condition(actual == expected, f"the audit gave {actual}, expected {expected}")
        print(f"one audit verified {audit['proof_count']} proofs in rounds 1 to {last_round}")
        return int(audit["total_rewards"])

    def check_old_reads(self, records: list[Any], may_fail: bool) -> None:
        consortium, last_round, rewards = self.consortium, len(records), self.check_audit(records)
        # Without a range, an answer that silently ends at the activation has too low a value.
        for command, field, minimum in [
            ("ledger show", "round", last_round),
            ("ledger balances", "total", rewards),
            (f"ledger payouts --output payouts-{last_round}.csv", "total_rewards", rewards),
            ("audit", "total_rewards", rewards),
        ]:
            arguments = f"{command} --config {self.bank_names[-1]}.toml"
            exit_status, report = consortium.try_command(arguments, self.old_program)
            has_error = exit_status == 1 and "error" in report and report.get("result") != "failed"
            self.check_condition(
                (has_error and may_fail) or (exit_status == 0 and report[field] >= minimum),
                f"the old `{command}` exited with {exit_status}: {report}",
            )
            print(f"the old `{command}`: {report.get('error', 'works')}")

    def run_steps(self, validator_count: int, round_seconds: int) -> None:
        consortium = self.consortium
        self.start_old_release(validator_count, round_seconds)
        consortium.program = self.new_program
        self.upgrade_banks(0)
        for index in range(consortium.validator_count):
            if self.is_rolling and index == consortium.validator_count // 2:
                self.upgrade_curator()
            if index == consortium.validator_count - 1:
                self.check_early_activation(index)
            self.upgrade_validator(index)
        self.check_old_reads(self.read_records(consortium.get_open_round()), may_fail=False)
        self.upgrade_banks(1)
        activation_round = self.submit_change("rules", RULES_EDIT)
        consortium.sleep_until_open(activation_round)
        if self.is_rolling:
            last_round = activation_round + ROLLING_ROUND_COUNT
        else:
            last_round = self.schedule_new_holdout()
        consortium.sleep_until_open(last_round + 1)
        # An agent may report a round's failure only after its deadline.
        self.read_record(last_round + 1)
        self.has_ended.set()
        for name, process in consortium.processes.items():
            self.check_condition(process.poll() is None, f"{name} exited by itself")
        for name in self.bank_names:
            consortium.stop_process(name, signal.SIGTERM)
        records = self.read_records(last_round)
        for name in self.bank_names:
            self.check_bank(name, records, activation_round)
        if self.is_rolling:
            self.check_rolling_holdouts(records, activation_round)
        self.check_old_reads(records, may_fail=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", type=Path, required=True, help="the previous release's binary")
    parser.add_argument("--new", type=Path, default=Path("target/release/zkpot"))
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--down", type=int, default=5, help="other validators down in each step")
    parser.add_argument("--banks", type=int, default=40)
    parser.add_argument("--round-seconds", type=int, default=8)
    parser.add_argument("--rolling", action="store_true", help="a curator, and more forests")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="zkpot-upgrade-"))
    print(f"the logs are in {directory}, which is removed if all checks pass", flush=True)
    with Consortium(arguments.old, directory) as consortium:
        consortium.thread_count, consortium.command_timeout_seconds = 2, 600
        upgrade = Upgrade(consortium, arguments)
        upgrade.run_steps(arguments.validators, arguments.round_seconds)
    if upgrade.failures:
        sys.exit("\n".join(upgrade.failures))
    shutil.rmtree(directory)
    print("all checks passed")


if __name__ == "__main__":
    main()
