"""Injects up to f faults while the ledger finalizes 3,000 overdue rounds, and then runs check_membership.py's steps."""

import signal
import time

import check_membership
import check_recovery
from check_membership import MembershipScenario

create_genesis = check_membership.create_genesis


def create_backdated_genesis(consortium, validator_count, bank_count, round_seconds, settings, tables):
    create_genesis(
        consortium, validator_count, bank_count, round_seconds, settings.replace("= 4", "= 20"), tables, -3000
    )
    for index in range((validator_count - 1) // 3 + 1):
        consortium.run_command(f"validator confirm --config validator-{index}.toml --last-round 0")


class CatchUpScenario(MembershipScenario):
    has_caught_up = False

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


check_membership.create_genesis, check_recovery.Scenario = create_backdated_genesis, CatchUpScenario
raise SystemExit(check_recovery.main())
