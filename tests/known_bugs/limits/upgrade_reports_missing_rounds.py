"""During a rolling upgrade from release 0.4.2, `status` fails and says that the validators lack final rounds.

Every validator has every round, but counts those that its first scan of the headers has not reached as
missing. The control restarts the validators with release 0.4.2, from ZKPOT_OLD_BINARY.
"""

import os
import signal
import time
from pathlib import Path

from harness import AUDITOR, PUBLIC_BENCHMARK, Consortium, run_scenario_script, wait_until

ROUND_COUNT = 4_500
SAMPLE_COUNT = 12


def run_scenario(consortium: Consortium, is_control: bool) -> tuple[bool, str]:
    new_program, old_program = consortium.program, Path(os.environ["ZKPOT_OLD_BINARY"]).resolve()
    consortium.program = old_program
    consortium.validator_settings = PUBLIC_BENCHMARK + "allow_late_start = true\n"
    consortium.create_public_benchmark(200, 6)
    consortium.create_genesis(4, 1, 1, start_delay_seconds=-ROUND_COUNT)
    for index in range(4):
        consortium.start_validator(index)

    def is_backfilled() -> bool:
        time.sleep(1)
        rounds = [consortium.fetch_metrics(index).get("backfilled_round", 0) for index in range(4)]
        return min(rounds) >= consortium.get_open_round() - 2

    wait_until(f"all validators have {ROUND_COUNT} rounds", is_backfilled, 200)
    consortium.program = new_program
    reports = []

    def sample_status() -> bool:
        reports.append(consortium.try_command(f"status {AUDITOR}")[1])
        return bool(reports[-1]["is_healthy"])

    for index in range(4):
        # Steps 1 to 3 of "Upgrading" in docs/operator.md.
        wait_until("the status is healthy", sample_status)
        consortium.stop_validator(index, signal.SIGTERM)
        consortium.start_validator(index, old_program if is_control else new_program)
        consortium.wait_until_ready([index])
    for _ in range(SAMPLE_COUNT):
        sample_status()
        time.sleep(0.25)
    wrong_count = sum(report["lacks_rounds"] for report in reports)
    histories = [row["history"] or {} for report in reports for row in report["validators"]]
    missing_count = max(history.get("missing_round_count", 0) for history in histories)
    return wrong_count > 0, (
        f"{wrong_count} of {len(reports)} runs of `status` said that the validators lack final rounds, "
        f"up to {missing_count} each, although all had every round"
    )


if __name__ == "__main__":
    run_scenario_script(run_scenario)
