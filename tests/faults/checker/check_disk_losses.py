"""Erases as many disks at once as docs/history.md allows, between the steps of check_membership.py. Use an odd seed.

The first validator has `retention = "full"`, so it is sometimes the only survivor.
"""

import signal

from check_membership import MembershipScenario
from check_recovery import Violation, main
from harness import poll_until


class DiskLossScenario(MembershipScenario):
    def write_config(self, index):
        self.settings[0] = 'retention = "full"'
        super().write_config(index)

    def wait_for_shards(self):
        consortium, expected = self.consortium, max(self.headers) // 4 * 4

        def has_shards(index):
            metrics = [
                consortium.fetch_metric(self.port_indices[index], name)
                for name in ("history_incomplete_periods", "pruned_round")
            ]
            return metrics[0] == 0 and metrics[1] >= expected

        if not poll_until(lambda: all(map(has_shards, self.members)), 90):
            raise Violation(f"no shards or pruning at {[index for index in self.members if not has_shards(index)]}")

    def run_step(self, kind):
        consortium, draw = self.consortium, self.random
        super().run_step(kind)
        for index in self.members:
            self.start_validator(index)
        self.wait_for_progress()
        self.wait_for_backfill()
        self.wait_for_shards()
        is_full = 0 in self.members and draw.random() < 0.4
        survivors = [0] if is_full else draw.sample(self.members, self.get_fault_limit() + 1)
        self.log_step("the survivors are", survivors, "of", self.members)
        lost = [index for index in self.members if index not in survivors]
        for index in lost:
            consortium.signal_validator(index, signal.SIGSTOP)
        for index in lost:
            consortium.stop_validator(index)
            consortium.delete_data(index)
            if is_full:
                consortium.run_command(
                    f"validator confirm --config validator-{index}.toml --last-round {max(self.headers)}"
                )
        for index in lost:
            self.start_validator(index)
        self.wait_for_progress()
        self.wait_for_backfill()
        self.wait_for_shards()


raise SystemExit(main(DiskLossScenario))
