"""A fork that drops a validator's new key raises no alert, and `zkpot status` passes.

Usage: python3 fork_across_validator_change_is_undetected.py ZKPOT_BINARY [--control] [--move]
Environment: BASE_PORT (100 ports).

Validators 0 to 2 are snapshotted. Validator v3 then gets a new key, or with --move a new peer port, and a
round with a saved submission is reported. The three start on their snapshots and decide that round again,
which docs/security.md admits. Expected: v3, which kept the original record, raises the alert and fails
`zkpot status`. With --control the forgotten change only adds a bank.
"""

import sys

from consortium import HOST, poll_until, run_script, wait_until
from rollback_steps import (
    create_snapshot,
    fetch_header,
    launch_validators,
    record_submission,
    restore_snapshot,
    stop_validators,
    wait_until_reported,
)


def run_scenario(consortium, is_control):
    launch_validators(consortium, round_seconds=3)
    for index in range(3):
        create_snapshot(consortium, index)
    survivor_index = 3
    if is_control:
        edit = f'add_bank = {{ name = "new", public_key = "{consortium.create_client("new")}" }}'
    elif "--move" in sys.argv:
        addresses = [f"{HOST}:{consortium.get_port(index, is_peer=True)}" for index in (3, 4)]
        edit = f"replace_validator = {{ {consortium.describe_validator(3).replace(*addresses)} }}"
        path = consortium.directory / "validator-3.toml"
        path.write_text(path.read_text().replace(*addresses))
    else:
        survivor_index = 4
        consortium.create_validator(4)
        edit = f"replace_validator = {{ {consortium.describe_validator(4, name='v3')} }}"
    change_round = consortium.submit_change([edit], [0, 1, 2])["round"]
    wait_until_reported(consortium, range(3), change_round + 1)
    stop_validators(consortium, [3])
    consortium.start_validator(survivor_index)
    indices = [0, 1, 2, survivor_index]
    round_number, expected = record_submission(consortium, indices)
    stop_validators(consortium, indices)

    for index in range(3):
        restore_snapshot(consortium, index)
        consortium.start_validator(index)
    if wait_until("the round is final again", lambda: fetch_header(consortium, 0, round_number)) == expected:
        raise RuntimeError(f"round {round_number} has the same record again")
    consortium.start_validator(survivor_index)
    wait_until("the survivor has started", lambda: consortium.send_request(survivor_index, "/health")[0] == 200)
    has_alert = poll_until(lambda: any(consortium.fetch_metric(i, "conflicting_record") for i in indices), 40)
    exit_status, _ = consortium.try_command("status --config auditor.toml")
    print("/ready of the survivor:", consortium.send_request(survivor_index, "/ready"))
    print(
        "`zkpot status` of an operator that verified the change:",
        consortium.try_command("status --config operator-0.toml")[0],
    )
    has_bug = not has_alert or exit_status == 0
    return int(has_bug), (
        f"{'BUG: ' * has_bug}round {round_number} has two records; zkpot_conflicting_record "
        f"is {int(bool(has_alert))}; `zkpot status` exits with {exit_status}"
    )


run_script(run_scenario, default_port=25900)
