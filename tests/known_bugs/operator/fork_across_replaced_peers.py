"""A fork raises no alert if the forgotten rounds replaced the keys of the survivor and of the restored validators.

Usage: python3 fork_across_replaced_peers.py ZKPOT_BINARY [--control] [--keep-successors]
Environment: BASE_PORT is the first of 24 ports.

All four validators get new keys and hosts. The old hosts of 1 to 3 are then reverted to undetected snapshots, and
decide the rounds again. docs/security.md promises: "A validator that kept the original record then raises
an alert and fails `zkpot status`". The new validator 0 has kept it.

--control does not replace validator 0. --keep-successors runs all new hosts, so both histories grow.
"""

import shutil
import sys

from consortium import HarnessError, run_script, wait_until

RESTORED_INDEXES = (1, 2, 3)
SUCCESSOR_OFFSET = 7


def run_scenario(consortium, is_control):
    directory = consortium.directory
    consortium.create_genesis(bank_count=1, start_delay_seconds=5, round_seconds=2)
    consortium.launch_validators(range(4))
    consortium.start_agent(0)
    consortium.wait_until_reported(1)
    consortium.run_command("status --config o3.toml")
    for index in RESTORED_INDEXES:
        # The original files are the snapshot, and the validator continues on a copy.
        consortium.stop_process(f"v{index}")
        (directory / f"v{index}").rename(directory / f"snapshot-{index}")
        shutil.copytree(directory / f"snapshot-{index}", directory / f"v{index}")
        consortium.start_validator(index)
        consortium.wait_until_ready([index])
    replaced_indexes = list(RESTORED_INDEXES)
    survivor_index = 0
    if not is_control:
        replaced_indexes.append(0)
        survivor_index = SUCCESSOR_OFFSET
    for index in replaced_indexes:
        entry = consortium.create_validator(index + SUCCESSOR_OFFSET, name=f"v{index}", operator_index=index)
        consortium.start_validator(index + SUCCESSOR_OFFSET)
        last_round = consortium.submit_change([f"replace_validator = {entry}"], [0, 1, 2]) + 1
        consortium.wait_until_reported(last_round, index + SUCCESSOR_OFFSET)
    original = consortium.run_command(f"ledger show --config auditor.toml --round {last_round} --wait")

    for name in list(consortium.processes):
        consortium.stop_process(name)
    for index in RESTORED_INDEXES:
        shutil.rmtree(directory / f"v{index}")
        (directory / f"snapshot-{index}").rename(directory / f"v{index}")
        consortium.start_validator(index)
    consortium.wait_until_ready(RESTORED_INDEXES)
    replacement = consortium.run_command(f"ledger show --config o3.toml --round {last_round} --wait")
    if replacement["record_hash"] == original["record_hash"]:
        raise HarnessError(f"round {last_round} was not decided again")

    indexes = {survivor_index}
    if "--keep-successors" in sys.argv:
        indexes.update(index + SUCCESSOR_OFFSET for index in replaced_indexes)
    for index in indexes:
        consortium.start_validator(index)
    indexes.update(RESTORED_INDEXES)

    def list_alerting_indexes():
        return [index for index in indexes if consortium.fetch_metrics(index).get("conflicting_record") == 1]

    wait_until("a validator reports the conflict", list_alerting_indexes, 25, is_required=False)
    verdicts = {}
    for client in ("o3", "auditor"):
        status, text, error = consortium.run_text_command(f"status --config {client}.toml")
        print(text, error)
        verdicts[client] = (status, (text or error).splitlines()[-1])
    print("/ready of the survivor:", consortium.fetch_text(survivor_index, "/ready"))
    alerting_indexes = list_alerting_indexes()
    return not alerting_indexes, (
        f"round {last_round} has the records {original['record_hash'][:8]} and {replacement['record_hash'][:8]}; "
        f"validators with the alert: {alerting_indexes}; `zkpot status`: {verdicts}"
    )


if __name__ == "__main__":
    run_script(run_scenario, 19200)
