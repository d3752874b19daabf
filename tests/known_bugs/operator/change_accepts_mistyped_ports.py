"""A change that mistypes the peer ports of two of four validators stops the ledger.

Usage: python3 change_accepts_mistyped_ports.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 30 ports.

The validators keep their keys and hosts, and never listen on the recorded ports.
Expected: a command refuses the change, or rounds still finalize. With --control one port is mistyped.
"""

from consortium import HarnessError, run_script, wait_until


def run_scenario(consortium, is_control):
    consortium.create_genesis(bank_count=1, round_seconds=2)
    consortium.launch_validators(range(4))
    edits = []
    for index in range(1 if is_control else 2):
        port = consortium.get_ports(index)[0]
        entry = consortium.create_validator(index).replace(f':{port}"', f':{port + 20}"')
        edits.append(f"replace_validator = {entry}")
    try:
        last_round = consortium.submit_change(edits, range(4)) + 6
    except HarnessError as error:
        if "would run" not in str(error):
            raise
        return False, str(error)

    def is_final():
        return consortium.try_command("status --config auditor.toml")[1]["final_round"] >= last_round

    has_bug = not wait_until("the last round is final", is_final, 35, is_required=False)
    return has_bug, f"round {last_round} is final: {not has_bug}"


if __name__ == "__main__":
    run_script(run_scenario, 18200)
