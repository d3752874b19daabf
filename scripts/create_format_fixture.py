#!/usr/bin/env python3
"""Archives every kind of file that one release writes, for the tests of all later releases.

Four validators run a public benchmark, a scheduled holdout and rolling holdouts, and are stopped in
an open round that has admitted transactions. Each stores its history in another way.
`expected.json` has that release's output for each command that needs no validator.
"""

import argparse
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness import AUDITOR, Consortium, wait_until

ROW_COUNT = 200
ROUND_SECONDS = 15
OPEN_ROUND = 8
PERIOD_ROUND_COUNT = 2
LAST_PACKED_ROUND = 6
PRUNING = f"log_retention_seconds = {ROUND_SECONDS}"
# Validator 2 loses its disk and adopts a state. Validator 3 keeps its whole log, and its unverified
# votes enter the admission certificates.
VALIDATOR_SETTINGS = [
    PRUNING,
    f'{PRUNING}\nretention = "full"',
    "parameters.max_replay_round_count = 2",
    'parameters.verdict_timeout = "0ms"',
]
PASSPHRASE = "--passphrase-file passphrase"
# Bank 0 has a network, bank 1 an encrypted key and forest, and bank 2 runs an agent.
BANKS = ["--config bank-0.toml", f"--config bank-1.toml {PASSPHRASE}"]
OFFLINE_COMMANDS = [
    "genesis show genesis.zkc",
    "genesis show checkpoint.zkc",
    "genesis show restored.zkc",
    "key show bank-0.key",
    f"key show bank-1.key {PASSPHRASE}",
    "model evaluate model-0 --benchmark public.zkb",
    "model evaluate model-0 --benchmark holdout.zkb",
    f"model evaluate model-1 --benchmark public.zkb {PASSPHRASE}",
    "model evaluate model-2 --benchmark fetched.zkb",
    "model evaluate wide-network --benchmark public.zkb",
    "model evaluate forest --benchmark holdout.zkb",
    "model evaluate next-model --benchmark next.zkb",
    f"audit {AUDITOR} --export export",
    f"audit {AUDITOR} --export range-export",
    f"ledger payouts {AUDITOR} --export export --output payouts.csv",
]


def write_transactions(path: Path, seed: int) -> None:
    """Writes rows with a heavy-tailed column, a categorical one and missing values."""
    generator = random.Random(seed)
    lines = ["amount,card,age,risk,label"]
    for _ in range(ROW_COUNT):
        amount, risk = generator.lognormvariate(3, 2.5), generator.gauss()
        card = generator.choice(["credit", "debit", "prepaid"])
        age = "" if generator.random() < 0.1 else generator.randint(18, 90)
        label = int(risk + (card == "prepaid") + generator.gauss(sigma=0.5) > 1)
        lines.append(f"{amount:.2f},{card},{age},{risk:.4f},{label}")
    path.write_text("\n".join(lines) + "\n")
    os.utime(path, (0, 0))


class Fixture:
    def __init__(self, consortium: Consortium) -> None:
        self.consortium = consortium
        self.directory = consortium.directory
        self.reports: dict[str, Any] = {}

    def run_command(self, arguments: str) -> Any:
        return self.consortium.run_command(arguments)

    def create_files(self) -> None:
        self.consortium.write_file("passphrase", "the passphrase of this fixture")
        (self.directory / "passphrase").chmod(0o600)
        (self.directory / "incoming").mkdir()
        create = "benchmark create --label-column label --categorical-column card"
        train = "model train --benchmark public.zkb"
        commands = {
            "public.zkb": create,
            "next.zkb": create,
            "holdout.zkb": "benchmark create --schema-from public.zkb --holdout",
            "model-0": f"{train} --hidden 4",
            "model-1": f"{train} --trees 4 --leaves 4 {PASSPHRASE}",
            "model-2": train,
            "wide-network": f"{train} --hidden 4,2 --weight-bits 16",
            "forest": f"{train} --trees 8 --leaves 6",
            "next-model": "model train --benchmark next.zkb",
        }
        for seed, (output, command) in enumerate(commands.items()):
            write_transactions(self.directory / "rows.csv", seed)
            self.reports[output] = self.run_command(f"{command} rows.csv --output {output}")

    def start_validators(self) -> None:
        key = self.consortium.create_client("curator")
        self.consortium.create_genesis(
            len(VALIDATOR_SETTINGS),
            3,
            ROUND_SECONDS,
            f"period_round_count = {PERIOD_ROUND_COUNT}\nsettlement_interval_seconds = 3",
            '[reward_rule]\nmetric = "f1"\nreward_pool = 1000\n'
            f'[[curators]]\nname = "curator"\npublic_key = "{key}"\n'
            '[[benchmarks]]\nevaluation = "public"\nfile = "public.zkb"\nfirst_round = 1\n'
            '[[benchmarks]]\nevaluation = "holdout"\nfile = "holdout.zkb"\nfirst_round = 4\n'
            f'cutoff_round = 1\ncurator = "{key}"',
        )
        for index, settings in enumerate(VALIDATOR_SETTINGS):
            self.consortium.configure_validator(index, settings)
            self.consortium.start_validator(index)
        self.run_command(f"encrypt bank-1.key {PASSPHRASE}")
        self.consortium.wait_until_ready(range(len(VALIDATOR_SETTINGS)))

    def submit_change(self) -> None:
        digest = self.reports["next.zkb"]["schema_digest"]
        self.consortium.write_file(
            "change.toml",
            "[[edits]]\nset_settlement_interval_seconds = 2\n"
            "[[edits]]\nset_max_verification_cost = 300\n[[edits]]\nschedule_schema = "
            f'{{ first_round = 100, schema_digest = "{digest}" }}',
        )
        operator = "--config operator-0.toml"
        self.run_command(f"change propose change.toml {operator} --output change.0")
        for index in range(3):
            options = f"--key operator-{index}.key --output change.{index + 1}"
            self.run_command(f"change sign change.{index} {options}")
        self.run_command(f"change submit change.3 {operator}")

    def add_holdout_file(self, seed: int) -> None:
        write_transactions(self.directory / "rows.csv", seed)
        (self.directory / "rows.csv").rename(self.directory / f"incoming/rows-{seed}.csv")

    def wait_for_announcements(self, count: int) -> None:
        path = self.directory / "curator.out"
        wait_until(f"{count} announcements", lambda: path.read_text().count('"announced"') == count)

    def wait_for_metric(self, index: int, name: str, expected: int) -> None:
        wait_until(
            f"validator {index} reports {name} = {expected}",
            lambda: self.consortium.fetch_metrics(index).get(name) == expected,
            120,
        )

    def restart_empty_validator(self, index: int) -> None:
        self.consortium.stop_process(f"validator-{index}", signal.SIGKILL)
        shutil.rmtree(self.directory / f"validator-{index}")
        self.consortium.start_validator(index)
        self.wait_for_metric(index, "adopted_states_total", 1)

    def interrupt_export(self) -> None:
        """The limit on a file's size ends the export after its first rounds."""
        subprocess.run(
            [
                self.consortium.program,
                *f"ledger export {AUDITOR} --output interrupted-export".split(),
            ],
            cwd=self.directory,
            capture_output=True,
            restore_signals=False,  # SIGXFSZ stays ignored, so the write fails instead.
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (10_000, 10_000)),
        )
        if not (self.directory / "interrupted-export/export.incomplete").exists():
            raise RuntimeError("the export was not interrupted")

    def interrupt_audit(self) -> None:
        """Kills an audit that waits for a named pipe, once its progress is in `audits.zka`."""
        path = shutil.copytree(self.directory / "export", self.directory / "blocking-export")
        (path / f"round-{OPEN_ROUND - 1}.zkr").unlink()
        os.mkfifo(path / f"round-{OPEN_ROUND - 1}.zkr")
        self.consortium.start_process("audit", f"audit {AUDITOR} --export {path}")
        log_path = self.directory / "auditor/audits.zka"
        wait_until("the audit has progress", lambda: b"blocking-export" in log_path.read_bytes())
        self.consortium.stop_process("audit", signal.SIGKILL)
        shutil.rmtree(path)

    def submit_models(self, round_number: int) -> None:
        self.consortium.sleep_until_open(round_number, 0.5)
        for index, bank in enumerate(BANKS):
            self.run_command(f"submit {bank} --model model-{index}")

    def run_rounds(self) -> Any:
        """Returns the receipt of `final.submission`."""
        consortium = self.consortium
        consortium.sleep_until_open(1, 0.5)
        consortium.start_process("agent", "agent --config bank-2.toml --model model-2")
        for index, bank in enumerate(BANKS):
            self.run_command(f"model register model-{index} {bank}")
        consortium.sleep_until_open(2, 0.5)
        self.add_holdout_file(100)
        self.add_holdout_file(101)
        options = "--directory incoming --schema-from public.zkb --schema-from next.zkb"
        consortium.start_process("curator", f"curator --config curator.toml {options}")
        self.submit_change()
        self.run_command(f"prove {BANKS[0]} --model model-0 --round 2 --output final.submission")
        receipt = self.run_command(f"submit {BANKS[0]} --submission final.submission")["receipt"]
        self.run_command("benchmark release holdout.zkb --config curator.toml --wait")
        self.submit_models(4)
        consortium.sleep_until_open(5, 0.5)
        self.run_command(f"model register next-model {BANKS[0]}")
        self.add_holdout_file(104)
        self.wait_for_announcements(3)
        self.run_command("curator withdraw rows-104.csv --config curator.toml")
        self.submit_models(6)
        self.restart_empty_validator(2)
        consortium.sleep_until_open(7, 0.5)
        # This holdout's rows are uploaded in the last round, and the next one's stay secret.
        self.add_holdout_file(102)
        self.run_command(f"benchmark fetch {BANKS[0]} --output fetched.zkb")
        self.run_command(f"ledger checkpoint {AUDITOR} --output checkpoint.zkc")
        self.run_command(f"audit {AUDITOR} --last-round 5")
        self.run_command(f"ledger export {AUDITOR} --first-round 6 --output range-export")
        consortium.sleep_until_open(OPEN_ROUND, 0.5)
        self.add_holdout_file(103)
        self.run_command(f"ledger show {AUDITOR} --round {OPEN_ROUND - 1} --wait")
        self.run_command(f"ledger export {AUDITOR} --output export")
        self.submit_models(OPEN_ROUND)
        self.run_command(f"model register forest {BANKS[0]}")
        self.interrupt_export()
        self.wait_for_announcements(5)
        for index in (0, 1):
            self.wait_for_metric(index, "pruned_round", LAST_PACKED_ROUND)
        consortium.stop_process("validator-3", signal.SIGTERM)
        for name in list(consortium.processes):
            consortium.stop_process(name, signal.SIGKILL)
        if consortium.get_open_round() != OPEN_ROUND:
            raise RuntimeError(f"round {OPEN_ROUND} closed before the validators were stopped")
        return receipt

    def write_archive(self, path: Path) -> None:
        self.create_files()
        self.start_validators()
        expected = {"receipt": self.run_rounds()}
        self.interrupt_audit()
        audit = self.run_command(f"audit {AUDITOR} --export export")
        self.run_command(
            f"genesis restore {AUDITOR} --export export --start-time 2030-01-01T00:00:00Z "
            f"--trusted-record {audit['last_round']}:{audit['record_hash']} --output restored.zkc"
        )
        for command in OFFLINE_COMMANDS:
            report = self.run_command(command)
            expected[command] = {k: v for k, v in report.items() if not k.endswith("seconds")}
        self.consortium.write_file("expected.json", json.dumps(expected, indent=2))
        for pattern in ["payouts.csv", "*.log", "*.out"]:
            for output_path in self.directory.glob(pattern):
                output_path.unlink()
        # gzip compresses the copies of a file only if they are adjacent.
        paths = sorted(self.directory.rglob("*"), key=lambda path: (path.is_file(), path.name))
        names = [path.relative_to(self.directory) for path in paths]
        options = ["--sparse", "--no-recursion", "-czf"]
        subprocess.run(["tar", *options, path, "-C", self.directory, *names], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the zkpot binary of the release")
    parser.add_argument("archive", type=Path, help="the .tar.gz file to write")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Consortium(arguments.program, directory) as consortium,
    ):
        Fixture(consortium).write_archive(arguments.archive)


if __name__ == "__main__":
    main()
