"""Seven validators of release 0.2 are upgraded at once, f of them on empty directories, and none gets ready.

The empty ones wait for f + 1 validators that have kept their data, which wait for the answers of all.
With --control only one directory is empty.
"""

import shutil
from pathlib import Path

from consortium import run_script, wait_until

INDEXES = range(7)
OLD_PROGRAM = str(Path(__file__).resolve().parents[3] / "target/release-0.2/zkpot")


def run_scenario(consortium, is_control):
    program, consortium.program = consortium.program, OLD_PROGRAM
    consortium.validator_options = 'api_access = "public"'
    consortium.create_genesis(len(INDEXES), bank_count=1, round_seconds=2)
    consortium.launch_validators(INDEXES)
    consortium.wait_until_reported(3)
    for index in INDEXES:
        consortium.stop_process(f"v{index}")
    for index in range(1 if is_control else 2):
        shutil.rmtree(consortium.directory / f"v{index}")
    for index in INDEXES:
        consortium.start_validator(index, program)
    last_round = consortium.get_open_round() + 2

    def is_reported():
        return all(consortium.fetch_metrics(index).get("reported_round", 0) >= last_round for index in INDEXES)

    has_continued = wait_until("the ledger continues", is_reported, 40, is_required=False)
    return not has_continued, f"/ready of validator 0: {consortium.fetch_text(0, '/ready')}"


if __name__ == "__main__":
    run_script(run_scenario, 18450)
