"""The ledger that the tests read."""

import shutil
from functools import cached_property

from network import ROWS, Network, Report

COST_RULE = """
[[edits]]
[edits.set_reward_rule]
metric = { cost = { false_alarm_price = 50, miss_price = 2000 } }
reward_pool = 250000000
"""


class Scenario:
    """Banks 0 and 1 run agents, bank 2 submits in two rounds with a gap, and bank 3 is idle.

    The ledger starts with balanced accuracy on a public benchmark. It moves on to cost and a
    rolling holdout while the first tests run.
    """

    def __init__(self, network: Network) -> None:
        self.network = network
        self.create_models()
        network.create_genesis()
        self.lost_submission = self.create_lost_submission()
        network.start_validators()
        for bank in range(2):
            network.send_transaction(f"model register model-{bank} --config=bank-{bank}.toml")
            network.start_process(f"agent --config=bank-{bank}.toml --model=model-{bank}")
        first_submission = network.send_transaction("submit --config=bank-2.toml --model=model-1")
        self.record = network.wait_for_record(
            first_submission["round"] + 1, lambda record: len(record["entries"]) == 2
        )
        self.submission = network.send_transaction("submit --config=bank-2.toml --model=model-1")
        self.change_metric()
        network.start_process(
            "curator --config=curator.toml --directory=incoming --schema-from=benchmark"
            " --min-rows=80"
        )

    @cached_property
    def holdout_record(self) -> Report:
        return self.network.wait_for_record(
            self.submission["round"],
            lambda record: (
                record["benchmark"]["evaluation"] != "public" and len(record["entries"]) == 2
            ),
        )

    def create_models(self) -> None:
        directory, run_command = self.network.directory, self.network.run_command
        header, *rows = ROWS.read_text().splitlines(keepends=True)
        (directory / "incoming").mkdir()
        (directory / "public.csv").write_text("".join([header, *rows[:120]]))
        (directory / "incoming/holdout.csv").write_text("".join([header, *rows[120:]]))
        run_command("benchmark create public.csv --label-column=label --output=benchmark")
        for index, option in enumerate(["--hidden=8", "--threshold=0.9"]):
            options = f"--benchmark=benchmark {option} --output=model-{index}"
            run_command(f"model train public.csv {options}")

    def create_lost_submission(self) -> Report:
        """Gets a receipt from validators whose data is then deleted."""
        self.network.start_validators()
        submission = self.network.send_transaction("submit --config=bank-3.toml --model=model-1")
        for validator in self.network.validators:
            validator.kill()
            validator.wait()
        shutil.rmtree(self.network.directory / "data")
        # It may hold hashes of the deleted records.
        shutil.rmtree(self.network.directory / "curator", ignore_errors=True)
        return submission

    def change_metric(self) -> None:
        network = self.network
        (network.directory / "edits.toml").write_text(COST_RULE)
        network.run_command("change propose edits.toml --config=operator-0.toml --output=change-0")
        for index in range(3):
            options = f"--key=operator-{index}.key --output=change-{index + 1}"
            network.run_command(f"change sign change-{index} {options}")
        network.send_transaction("change submit change-3 --config=operator-0.toml")
