"""Like check_recovery.py, for committees of 1 to 7, rolling holdouts, and removed validators that keep running.

Usage: check_membership.py ZKPOT_BINARY [--seed N] [--steps N] [--validators N]
"""

import os
import threading
import time

from check_recovery import Scenario, Violation, main
from harness import PUBLIC_SCHEDULE


class MembershipScenario(Scenario):
    def create_genesis(self, settings, tables=PUBLIC_SCHEDULE, start_delay_seconds=3):
        consortium = self.consortium
        super().create_genesis(settings, tables + consortium.create_member("curators", "curator"), start_delay_seconds)
        consortium.validator_settings += "\nscrub_interval_seconds = 5\n[parameters]\nmax_replay_round_count = 4"
        consortium.start_curator()

        def supply_holdouts():
            for index in range(1000):
                consortium.write_rows(f"incoming/{index:04}.csv", 200, 4, seed=100 + index, threshold=1)
                time.sleep(4)

        threading.Thread(target=supply_holdouts, daemon=True).start()

    def retire_validator(self, index, first_round):
        name, consortium = f"validator-{index}", self.consortium
        kind = self.random.choice(["stop", "keep", "restart", "erase"])
        self.log_step("retire", index, kind)
        if kind in ("stop", "erase") or name not in consortium.processes:
            super().retire_validator(index, first_round)
            if kind == "erase":
                consortium.delete_data(index)
            return
        if kind == "restart":
            consortium.stop_validator(index)
            self.start_validator(index)
        self.removed.append(index)

    def start_validator(self, index, clock_error_seconds=0):
        if f"validator-{index}" not in self.consortium.processes:
            super().start_validator(index, clock_error_seconds)

    def write_config(self, index):
        """With $VARY_RETENTION, each start draws the validator's retention settings."""
        settings = self.consortium.validator_settings
        if "VARY_RETENTION" in os.environ:
            seconds, retention = (
                self.random.choice([0, 0, 10, 604800]),
                self.random.choice(["shards", "shards", "full"]),
            )
            self.consortium.validator_settings = settings.replace(
                "log_retention_seconds = 0", f'log_retention_seconds = {seconds}\nretention = "{retention}"'
            )
        super().write_config(index)
        self.consortium.validator_settings = settings

    def remove_member(self):
        stopped = [index for index in self.members if index not in self.list_running()]
        old = self.random.choice(stopped or self.members)
        self.log_step("remove", old, "of", self.members)
        if first_round := self.submit_change([f'remove_validator = {{ name = "{self.names[old]}" }}']):
            self.members.remove(old)
            self.consortium.sleep_until_open(first_round)
            self.retire_validator(old, first_round)

    def replace_key(self):
        """Replaces a lost key: the new process has the old addresses and an empty directory."""
        consortium, old, new = self.consortium, self.random.choice(self.members), self.allocate_index()
        if len(self.list_running()) < len(self.members) or not self.get_fault_limit():
            return
        self.log_step("replace the key of", old, "by", new)
        consortium.stop_validator(old)
        consortium.create_validator(new)
        self.port_indices[new], self.names[new] = self.port_indices[old], self.names[old]
        self.start_validator(new)
        time.sleep(self.random.choice([0.5, 3]))
        if first_round := self.submit_change([f"replace_validator = {self.describe_validator(new)}"]):
            self.members[self.members.index(old)] = new
            consortium.sleep_until_open(first_round)
            self.wait_for_progress()
            self.wait_for_backfill()
        else:
            consortium.stop_validator(new)
            self.start_validator(old)

    def run_step(self, _):
        consortium = self.consortium
        kind = self.random.choice(
            [
                "remove",
                "remove",
                "remove",
                "add",
                "replace",
                "replace",
                "readd",
                "readd",
                "restart",
                "stop",
                "wipe",
                "backup",
                "agent",
                "rekey",
                "rekey",
                "move",
                "swap",
            ]
        )
        if kind in ("move", "swap") and len(self.members) < 3:
            return
        if kind == "rekey":
            self.replace_key()
        elif kind == "remove" and len(self.members) > 1:
            self.remove_member()
        elif kind == "restart":
            running = self.list_running()
            self.log_step("restart", running)
            for index in running:
                consortium.stop_validator(index)
            time.sleep(self.random.choice([0, 2, 7]))
            for index in running:
                self.start_validator(index)
        elif kind == "agent":
            self.log_step("audit")
            status, report = consortium.try_command("audit --config auditor.toml --from-genesis")
            if status:
                raise Violation(f"the audit failed: {report}")
        elif kind == "stop" and not self.get_fault_limit() or kind == "remove":
            return
        else:
            super().run_step(kind)
        self.wait_for_progress()
        for name, process in consortium.processes.items():
            if process.poll() is not None:
                raise Violation(f"{name} exited with status {process.returncode}")
        record = consortium.fetch_json(self.port_indices[self.list_running()[0]], "/v1/records/latest")
        self.log_step("  members", self.members, "entries", record and len(record["record"]["entries"]))


if __name__ == "__main__":
    raise SystemExit(main(MembershipScenario))
