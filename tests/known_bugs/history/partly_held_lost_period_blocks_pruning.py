"""A lost period blocks all later pruning at validators that hold some of its proofs.

Usage: BASE_PORT=N python3 partly_held_lost_period_blocks_pruning.py ZKPOT_BINARY [--control]

Three of four validators lose their disks after period 0 is pruned. Validator 0 is restored from a backup of the
middle of that period, and must prune the later ones. With --control it starts empty instead.
"""

import shutil
import signal

from harness import poll_until, run_scenario_script, wait_until

INDEXES = range(4)


def run_scenario(consortium, is_control):
    directory = consortium.directory
    consortium.validator_settings += (
        'api_access = "public"\napi_threads = 1\nverifier_threads = 1\nlog_retention_seconds = 0'
    )
    consortium.create_public_benchmark(128, 4, seed=1, threshold=1)
    consortium.create_genesis(4, 1, 1, "period_round_count = 8", start_delay_seconds=4)
    for index in INDEXES:
        consortium.start_validator(index)
    consortium.start_agent(0)
    consortium.wait_until_ready(INDEXES)

    def list_metric(name):
        return [consortium.fetch_metric(index, name) for index in INDEXES]

    def create_backup():
        consortium.stop_validator(0, signal.SIGTERM)
        shutil.copytree(directory / "validator-0", directory / "backup")
        consortium.start_validator(0)
        consortium.wait_until_ready(INDEXES)

    consortium.wait_until_reported(4)
    create_backup()
    wait_until("period 0 is pruned", lambda: min(list_metric("pruned_round")) >= 8)
    for index in INDEXES[:3]:
        consortium.stop_validator(index)
    last_round = consortium.fetch_metric(3, "reported_round")
    for index in INDEXES[:3]:
        consortium.delete_data(index)
        if index == 0 and not is_control:
            shutil.copytree(directory / "backup", directory / "validator-0")
        consortium.run_command(f"validator confirm --config validator-{index}.toml --last-round {last_round}")
        consortium.start_validator(index)
    consortium.wait_until_ready(INDEXES)
    has_pruned = poll_until(lambda: min(list_metric("pruned_round")) >= 24, 35)
    summary = f"round {consortium.get_open_round()}: pruned rounds {list_metric('pruned_round')}, backfilled {list_metric('backfilled_round')}"
    return not has_pruned, summary


run_scenario_script(run_scenario)
