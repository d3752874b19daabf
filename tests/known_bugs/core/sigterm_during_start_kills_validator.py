"""SIGTERM ends a starting validator by the signal's default action, and not with status 0.

The signal arrives once the data directory exists, while the validator opens its store and imports its benchmark.
The control sends it once the validator is ready.
"""

import signal
import time

from harness import HarnessError, run_scenario_script

START_TIMEOUT_SECONDS = 30


def run_scenario(consortium, is_control):
    consortium.create_public_benchmark(20_000, 16)
    consortium.create_genesis(1, 1, 60, start_delay_seconds=-1)
    consortium.start_validator(0)
    end_time = time.monotonic() + START_TIMEOUT_SECONDS
    while not consortium.get_data_directory(0).exists():
        if time.monotonic() > end_time:
            raise HarnessError(f"the validator has no data directory after {START_TIMEOUT_SECONDS} s")
    if is_control:
        consortium.wait_until_ready([0])
    exit_status = consortium.stop_validator(0, signal.SIGTERM)
    return exit_status != 0, f"after SIGTERM the validator ended with the status {exit_status}, expected 0"


if __name__ == "__main__":
    run_scenario_script(run_scenario)
