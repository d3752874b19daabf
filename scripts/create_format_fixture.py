#!/usr/bin/env python3
"""Archives every kind of file that one release writes, for the tests of all later releases.

Four validators run a public benchmark, a scheduled holdout and rolling holdouts, and are stopped in
an open round that has admitted transactions. Each stores its history in another way.
`expected.json` has that release's output for each command that needs no validator, and
`expected-online.json` for some that read final rounds.

A client relays its proof only over a long round trip, so this runs under `delay_clients.py`:

    PYTHONPATH=tests .ci/isolate-network scripts/delay_clients.py --program ZKPOT -- \\
        scripts/create_format_fixture.py ZKPOT ARCHIVE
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
ROUND_SECONDS = 30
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
# A processor hosts these. The first has an encrypted key.
HOSTED_BANKS = ["bank-3", "bank-4"]
# The ends of the names of fields that depend on the machine: durations, and a proof's estimate.
VOLATILE_SUFFIXES = ("seconds", "proof")
REGISTRAR = "--config registrar.toml"
ONLINE_COMMANDS = [
    *(f"ledger show {AUDITOR} --round {number}" for number in range(1, OPEN_ROUND)),
    *(f"ledger timeline {AUDITOR} --round {number}" for number in (2, 4)),
]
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
    f"audit {AUDITOR} --export payments-export --payments-only",
    "change sign proposal.0 --key operator-3.key --output proposal.new",
    "change merge change.1 change.3 --output change.new",
    "member sign request --key recovery-5.key --output request.new",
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
    def __init__(self, consortium: Consortium, distant_program: Path) -> None:
        self.consortium = consortium
        self.distant_program = distant_program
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
            # Its proof exceeds TCP's initial window, so a distant client relays it.
            "model-0": f"{train} --hidden 128,128,128",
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
        registrar = self.consortium.create_member("registrars", "registrar")
        self.consortium.create_genesis(
            len(VALIDATOR_SETTINGS),
            3 + len(HOSTED_BANKS),
            ROUND_SECONDS,
            f"period_round_count = {PERIOD_ROUND_COUNT}\nsettlement_interval_seconds = 6\n"
            "max_verification_cost = 500",
            '[reward_rule]\nmetric = "f1"\nreward_pool = 1000\nmax_group_positions = 1\n'
            f'[[curators]]\nname = "curator"\npublic_key = "{key}"\n'
            '[[benchmarks]]\nevaluation = "public"\nfile = "public.zkb"\nfirst_round = 1\n'
            '[[benchmarks]]\nevaluation = "holdout"\nfile = "holdout.zkb"\nfirst_round = 4\n'
            f'cutoff_round = 1\ncurator = "{key}"\n{registrar}',
            start_delay_seconds=15,
        )
        for index, settings in enumerate(VALIDATOR_SETTINGS):
            self.consortium.configure_validator(index, settings)
            self.consortium.start_validator(index)
        self.run_command(f"encrypt bank-1.key {PASSPHRASE}")
        self.run_command(f"encrypt {HOSTED_BANKS[0]}.key {PASSPHRASE}")
        self.consortium.wait_until_ready(range(len(VALIDATOR_SETTINGS)))

    def start_processor(self) -> None:
        for name in HOSTED_BANKS:
            directory = self.directory / "hosted" / name
            directory.mkdir(parents=True)
            shutil.copy(self.directory / f"{name}.key", directory / "bank.key")
            shutil.copy(self.directory / "model-2", directory / "model.zkm")
        self.consortium.create_client("processor", HOSTED_BANKS[1])
        options = f"--config processor.toml --bank-directory hosted {PASSPHRASE}"
        self.consortium.start_process("processor", f"agent {options}")

    def add_bank(self, index: int) -> None:
        key = self.consortium.create_client(f"bank-{index}")
        recovery_key = self.consortium.create_key(f"recovery-{index}")
        options = f"--public-key {key} --recovery-key {recovery_key} --group savings"
        self.run_command(f"member add {REGISTRAR} --name bank-{index} {options}")

    def edit_added_banks(self) -> None:
        """An offline recovery key replaces the key of bank 5, and the registrar freezes bank 6."""
        key = self.consortium.create_key("new-bank-5")
        bank = "--config bank-5.toml"
        self.run_command(f"member replace-key {bank} --public-key {key} --output request")
        self.run_command("member sign request --key recovery-5.key --output request.signed")
        self.run_command(f"member submit request.signed {bank}")
        self.run_command(f"member freeze {REGISTRAR} --name bank-6")

    def propose_auditor(self, name: str) -> str:
        """Returns the proposal's hash."""
        key = self.consortium.create_key(name)
        edit = f'add_auditor = {{ name = "{name}", public_key = "{key}" }}'
        self.consortium.write_file(f"{name}.toml", f"[[edits]]\n{edit}")
        report = self.run_command(f"change propose {name}.toml --config operator-0.toml")
        return str(report["change_hash"])

    def complete_proposal(self, proposal_hash: str) -> None:
        """Operator 1 approves online, and operator 2 offline."""
        operator = "--config operator-1.toml"
        self.run_command(f"change inspect {proposal_hash} {operator} --output proposal.0")
        self.run_command("change sign proposal.0 --key operator-2.key --output proposal.1")
        self.run_command(f"change approve {proposal_hash} {operator}")
        self.run_command(f"change approve proposal.1 {operator}")

    def relay_submission(self) -> None:
        metric = 'relays_total{outcome="decoded"}'
        relay_count = int(self.consortium.fetch_metrics(0).get(metric, 0))
        self.consortium.run_command(f"submit {BANKS[0]} --model model-0", self.distant_program)
        self.wait_for_metric(0, metric, relay_count + 1)

    def submit_change(self) -> None:
        digest = self.reports["next.zkb"]["schema_digest"]
        self.consortium.write_file(
            "change.toml",
            "[[edits]]\nset_settlement_interval_seconds = 5\n"
            "[[edits]]\nset_max_verification_cost = 506\n[[edits]]\nschedule_schema = "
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
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (30_000, 30_000)),
        )
        for name in ("round-1.zkr", "export.incomplete"):
            if not (self.directory / "interrupted-export" / name).exists():
                raise RuntimeError(f"the interrupted export lacks {name}")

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
        self.start_processor()
        for index, bank in enumerate(BANKS):
            self.run_command(f"model register model-{index} {bank}")
        self.add_bank(5)
        self.add_bank(6)
        proposals = {name: self.propose_auditor(name) for name in ("applied", "open", "retracted")}
        consortium.sleep_until_open(2, 0.5)
        self.add_holdout_file(100)
        self.add_holdout_file(101)
        options = "--directory incoming --schema-from public.zkb --schema-from next.zkb"
        consortium.start_process("curator", f"curator --config curator.toml {options}")
        self.submit_change()
        self.run_command(f"prove {BANKS[0]} --model model-0 --round 2 --output final.submission")
        receipt = self.run_command(f"submit {BANKS[0]} --submission final.submission")["receipt"]
        self.run_command("benchmark release holdout.zkb --config curator.toml --wait")
        consortium.sleep_until_open(3, 0.5)
        self.relay_submission()
        self.run_command(f"ledger show {AUDITOR} --round 2 --wait")
        self.edit_added_banks()
        self.run_command(f"change retract {proposals['retracted']} --config operator-0.toml")
        self.submit_models(4)
        consortium.sleep_until_open(5, 0.5)
        self.run_command(f"model register next-model {BANKS[0]}")
        self.complete_proposal(proposals["applied"])
        self.add_holdout_file(104)
        self.wait_for_announcements(3)
        self.run_command("curator withdraw rows-104.csv --config curator.toml")
        self.submit_models(6)
        self.restart_empty_validator(2)
        consortium.sleep_until_open(7, 0.5)
        # This holdout's rows are uploaded in the last round, and the next one's stay secret.
        self.add_holdout_file(102)
        self.add_bank(7)
        self.run_command(f"benchmark fetch {BANKS[0]} --output fetched.zkb")
        self.run_command(f"ledger checkpoint {AUDITOR} --output checkpoint.zkc")
        self.run_command(f"audit {AUDITOR} --last-round 5")
        self.run_command(f"ledger export {AUDITOR} --first-round 6 --output range-export")
        consortium.sleep_until_open(OPEN_ROUND, 0.5)
        self.add_holdout_file(103)
        self.run_command(f"ledger show {AUDITOR} --round {OPEN_ROUND - 1} --wait")
        self.run_command(f"ledger export {AUDITOR} --output export")
        self.run_command(f"ledger export {AUDITOR} --payments-only --output payments-export")
        self.relay_submission()
        self.run_command(f"submit {BANKS[1]} --model model-1")
        self.add_bank(8)
        self.run_command(f"change approve {proposals['open']} --config operator-1.toml")
        self.run_command(f"model register forest {BANKS[0]}")
        self.interrupt_export()
        self.wait_for_announcements(5)
        for index in (0, 1):
            self.wait_for_metric(index, "pruned_round", LAST_PACKED_ROUND)
        self.write_reports("expected-online.json", ONLINE_COMMANDS, {})
        consortium.stop_process("validator-3", signal.SIGTERM)
        for name in list(consortium.processes):
            consortium.stop_process(name, signal.SIGKILL)
        if consortium.get_open_round() != OPEN_ROUND:
            raise RuntimeError(f"round {OPEN_ROUND} closed before the validators were stopped")
        return receipt

    def write_reports(self, name: str, commands: list[str], reports: dict[str, Any]) -> None:
        """Writes `reports`, and the report of each of `commands` without its durations."""
        for command in commands:
            report = self.run_command(command)
            reports[command] = {
                k: v for k, v in report.items() if not k.endswith(VOLATILE_SUFFIXES)
            }
        self.consortium.write_file(name, json.dumps(reports, indent=2))

    def write_archive(self, path: Path) -> None:
        self.create_files()
        self.start_validators()
        receipt = self.run_rounds()
        self.interrupt_audit()
        audit = self.run_command(f"audit {AUDITOR} --export export")
        self.run_command(
            f"genesis restore {AUDITOR} --export export --start-time 2030-01-01T00:00:00Z "
            f"--trusted-record {audit['last_round']}:{audit['record_hash']} --output restored.zkc"
        )
        receipt_commands = [
            f"receipt verify {path.relative_to(self.directory)} {BANKS[0]}"
            for path in self.directory.glob(f"hosted/*/state/banks/*/*/{OPEN_ROUND}/*.receipt")
        ]
        self.write_reports(
            "expected.json", OFFLINE_COMMANDS + receipt_commands, {"receipt": receipt}
        )
        for pattern in ["payouts.csv", "*.new", "*.log", "*.out"]:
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
        Fixture(consortium, Path(os.environ["ZKPOT_PROGRAM"])).write_archive(arguments.archive)


if __name__ == "__main__":
    main()
