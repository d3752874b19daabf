"""A recovery request can be valid more than 30 days after its signature.

The member that prepares the request raises its `expiry_round`, which the control omits. `member sign`
signs it, the ledger refuses it at first, and later applies it with another 30 days of validity left.
"""

import hashlib
import struct

from harness import AUDITOR, PUBLIC_SCHEDULE, HarnessError, run_scenario_script

LIFETIME_ROUND_COUNT = 30 * 24 * 60 * 60
# Any number is signed. This one lets the script see the request become valid.
ADDED_ROUND_COUNT = 10
# The command and the script can see different open rounds near a deadline.
ROUND_MARGIN = 2


def replace_expiry_round(path, old_round, new_round):
    content = path.read_bytes()[:-32].replace(struct.pack("<Q", old_round), struct.pack("<Q", new_round))
    path.write_bytes(content + hashlib.sha256(content).digest())


def run_scenario(consortium, is_control):
    consortium.create_public_benchmark(100, 4)
    bank = consortium.create_member("banks", "owner") + f'recovery_key = "{consortium.create_key("recovery")}"\n'
    consortium.create_genesis(4, 1, 1, tables=PUBLIC_SCHEDULE + bank, start_delay_seconds=2)
    consortium.start_validators(range(4))
    consortium.wait_until_reported(1)

    expiry_round = consortium.run_command("member freeze --config bank-0.toml --name owner --output request")[
        "expiry_round"
    ]
    if not is_control:
        replace_expiry_round(consortium.directory / "request", expiry_round, expiry_round + ADDED_ROUND_COUNT)
    exit_status, signed = consortium.try_command("member sign request --key recovery.key --output signed")
    if exit_status != 0 and not is_control:
        return False, f"`member sign` refuses the request: {signed}"
    signing_round = consortium.get_open_round()

    submit = "member submit signed --config bank-0.toml --wait"
    first_status, first_report = consortium.try_command(submit)
    if first_status != 0:
        consortium.sleep_until_open(signing_round + ADDED_ROUND_COUNT + 1)
        consortium.try_command(submit)
    consortium.wait_until_reported(consortium.get_open_round() + 2)
    is_frozen = consortium.run_command(f"member list {AUDITOR} --name owner")["banks"][0]["status"] == "frozen"
    if is_control and not is_frozen:
        raise HarnessError(f"the unchanged request was not applied: {first_report}")
    excess_round_count = signed["expiry_round"] - signing_round - LIFETIME_ROUND_COUNT
    return is_frozen and excess_round_count > ROUND_MARGIN, (
        f"the request expires {excess_round_count} rounds after the 30 days since its signature; the first "
        f"`member submit` exited with {first_status}; applied: {is_frozen}"
    )


run_scenario_script(run_scenario)
