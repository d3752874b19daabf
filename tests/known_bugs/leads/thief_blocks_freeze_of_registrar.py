"""The thief of a registrar's key uses up the key's limit in each round, so the documented freeze is never admitted.

The thief has replaced the key of a bank, and submits for it. It also sends eight edits when each round opens. The
registrar runs `member freeze --all --and-registrar` in the middle of a round, with a round trip of 250 ms to the
validators. In the control the thief sends seven.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from delaying_proxy import start_delaying_proxy
from harness import HarnessError, run_scenario_script
from member_setup import (
    apply_as,
    generate_public_key,
    read_bank,
    start_ledger,
    submit_model,
    try_as,
    wait_for_next_round,
)

ROUND_SECONDS, SENDER_LIMIT, PROXY_PORT_OFFSET = 5, 8, 50


def run_scenario(consortium, is_control):
    start_ledger(consortium, ROUND_SECONDS)
    consortium.create_client("stolen-registrar", key_name="registrar")
    proxy_url = start_delaying_proxy(consortium.base_port + PROXY_PORT_OFFSET)
    consortium.create_client("registrar", settings=f'proxy = "{proxy_url}"')
    apply_as(consortium, "stolen-registrar", "member replace-key --name a --public-key {thief}")
    edit_count, saved_counts, stop_event = SENDER_LIMIT - is_control, [], threading.Event()

    # One state directory would defer its second edit of a bank to the next round.
    for index in range(edit_count):
        consortium.create_client(f"stolen-registrar-{index}", key_name="registrar")

    def send_edit(index):
        command = f"member set-recovery-key --name b --recovery-key {generate_public_key()}"
        return try_as(consortium, f"stolen-registrar-{index}", command)[0] == 0

    def send_edits_in_each_round():
        with ThreadPoolExecutor(edit_count) as executor:
            while not stop_event.is_set():
                wait_for_next_round(consortium, 0.02)
                saved_counts.append(sum(executor.map(send_edit, range(edit_count))))

    def send_freeze():
        return try_as(consortium, "registrar", "member freeze --all --and-registrar --wait")

    thief = threading.Thread(target=send_edits_in_each_round, daemon=True)
    thief.start()
    first_round = wait_for_next_round(consortium, ROUND_SECONDS / 2)
    if saved_counts != [edit_count]:
        raise HarnessError(f"the thief's saved edits are {saved_counts}, expected [{edit_count}]")
    exit_status, report, errors = send_freeze()
    print(exit_status, str(report)[:600], errors[-400:], saved_counts)
    last_round = wait_for_next_round(consortium)
    reward = submit_model(consortium, "thief")
    stop_event.set()
    return exit_status != 0 or bool(reward), (
        f"the freeze started in round {first_round} and exited with status {exit_status}; in round {last_round} the bank "
        f"is `{read_bank(consortium, 'a')['status']}`, and the thief's reward is {reward}"
    )


if __name__ == "__main__":
    run_scenario_script(run_scenario)
