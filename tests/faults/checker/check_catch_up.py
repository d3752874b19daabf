"""Injects up to f faults while the ledger finalizes 3,000 overdue rounds, and then runs check_membership.py's steps."""

import signal
import time

from check_membership import MembershipScenario
from check_recovery import main


class CatchUpScenario(MembershipScenario):
    has_caught_up = False

    def create_genesis(self, settings):
        super().create_genesis(settings.replace("= 4", "= 20"), start_delay_seconds=-3000)
        for index in range(self.get_fault_limit() + 1):
            self.consortium.run_command(f"validator confirm --config validator-{index}.toml --last-round 0")

    def wait_for_progress(self, *arguments):
        consortium, draw, end_time = self.consortium, self.random, time.time() + 150
        if not self.has_caught_up:
            consortium.wait_until_ready([])
            time.sleep(2)
        while not self.has_caught_up and time.time() < end_time:
            targets, kind = (
                draw.sample(self.members, self.get_fault_limit()),
                draw.choice(["pause", "pause", "kill", "wipe"]),
            )
            for index in targets:
                consortium.signal_validator(index, signal.SIGSTOP)
            time.sleep(draw.random())
            for index in targets:
                consortium.signal_validator(index, signal.SIGCONT)
                if kind != "pause":
                    consortium.stop_validator(index)
                    kind == "wipe" and self.replace_data(index)
                    self.start_validator(index)
            time.sleep(draw.random() + 3 * (kind == "wipe"))
            rounds = list(map(self.read_header, self.members))
            self.log_step(kind, targets, rounds)
            self.has_caught_up = max(rounds) >= consortium.get_open_round() - 2
        self.has_caught_up = True
        return super().wait_for_progress(*arguments)


raise SystemExit(main(CatchUpScenario))
