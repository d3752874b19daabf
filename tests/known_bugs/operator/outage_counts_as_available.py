"""The range report gives 100% availability to validators whose outage stalled the ledger.

Three of four validators are down from before the first deadline of the range until after the last
one. Their own timelines state that outage, but `availability_percent` ignores it. In the control only
one validator is down, which delays no round.
"""

from harness import AUDITOR, Consortium, run_scenario_script

ROUND_SECONDS = 4
FIRST_ROUND, LAST_ROUND = 2, 4


def run_scenario(consortium: Consortium, is_control: bool) -> tuple[bool, str]:
    consortium.create_public_benchmark(200, 6)
    consortium.create_genesis(4, 1, ROUND_SECONDS, start_delay_seconds=2)
    consortium.start_validators(range(4))
    down_indexes = [3] if is_control else [1, 2, 3]
    consortium.sleep_until_open(FIRST_ROUND, 1)
    for index in down_indexes:
        consortium.stop_validator(index)
    consortium.sleep_until_open(LAST_ROUND + 1, 2)
    consortium.start_validators(down_indexes)
    consortium.wait_until_reported(LAST_ROUND + 2)
    report = consortium.run_command(f"ledger timeline {AUDITOR} --first-round {FIRST_ROUND} --last-round {LAST_ROUND}")
    percents = [report["validators"][index]["availability_percent"] for index in down_indexes]
    return max(percents) > 50, (
        f"{len(down_indexes)} validators were down at all {report['round_count']} deadlines, the "
        f"longest report delay was {report['report_delay']['max_ms']} ms, and their "
        f"availability_percent is {percents}"
    )


if __name__ == "__main__":
    run_scenario_script(run_scenario)
