"""A devnet from which a validator was removed never becomes ready again.

Usage: python3 devnet_resume_after_removal.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 10 ports. RESUME_TIMEOUT_SECONDS is 45 by default. With a value
over 900, the devnet exits with an error and kills its healthy validators.

`zkpot devnet` waits until every validator of the genesis is ready, including one that a change has
removed.

With --control the change removes a bank.
"""

import os

from consortium import run_script, wait_until


def run_scenario(consortium, is_control):
    consortium.write_rows("public.csv", 0)
    consortium.run_command("benchmark create public.csv --label-column label --output public.zkb")
    arguments = (
        "devnet --directory devnet --benchmark public.zkb --validators 5 --banks 2 "
        f"--round-seconds 3 --first-port {consortium.base_port}"
    )
    consortium.start_process("first", arguments)
    wait_until("the devnet is ready", lambda: consortium.read_events("first"))
    edit = 'remove_bank = { name = "bank-1" }' if is_control else 'remove_validator = { name = "validator-4" }'
    consortium.write_file("edits.toml", f"[[edits]]\n{edit}")
    config = "--config devnet/operator-0/operator.toml"
    consortium.run_command(f"change propose edits.toml {config} --output change.0")
    for index in range(4):
        consortium.run_command(
            f"change sign change.{index} --key devnet/operator-{index}/operator.key --output change.{index + 1}"
        )
    activation_round = consortium.run_command(f"change submit change.4 {config} --wait")["activation_round"]
    consortium.run_command(f"ledger show {config} --round {activation_round} --wait")
    consortium.stop_process("first")

    timeout_seconds = int(os.environ.get("RESUME_TIMEOUT_SECONDS", 45))
    consortium.start_process("second", arguments)
    events = wait_until(
        "the resumed devnet reports", lambda: consortium.read_events("second"), timeout_seconds, is_required=False
    )
    if events and events[0].get("status") == "ready":
        return False, "the resumed devnet is ready"
    is_healthy = consortium.try_command(f"status {config}")[0] == 0
    return True, (
        f"the resumed devnet is not ready within {timeout_seconds} s; its output is {events}; "
        f"`zkpot status` healthy: {is_healthy}"
    )


if __name__ == "__main__":
    run_script(run_scenario, 18100, "http")
