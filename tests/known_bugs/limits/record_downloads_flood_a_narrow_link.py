"""On a narrow downlink, an export requests each record from all validators at once, and stops advancing.

The ledger has 12,000 banks and 31 validators. Registrars' edits give 8 to 16 records 16 MB in all, a third
of the size of 16 rounds of 12,000 submissions, and the link has a third of 24 Mbit/s. The export first runs
without a limit, which shows the bytes that it needs. `--control` limits the second export to 400 Mbit/s.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import AUDITOR, PUBLIC_SCHEDULE, HarnessError, run_scenario_script
from nacl.signing import SigningKey
from rate_proxy import RateProxy

VALIDATOR_COUNT = 31
BANK_COUNT = 12_000
REGISTRARS = ("north", "south")
# One edit of all banks of a registrar then has 1 MB.
NAME_LENGTH = 128
EDIT_COUNT = 8
ROUND_SECONDS = 6
LINK_MBIT_S = 8
CONTROL_LINK_MBIT_S = 400
PROXY_PORT_OFFSET = 65
# The export may take this many times as long as the link needs for its bytes, and 10 s more.
MAX_SLOWDOWN = int(os.environ.get("MAX_SLOWDOWN", 3))


def create_public_key():
    return SigningKey.generate().verify_key.encode().hex()


def create_ledger(consortium):
    """Returns the proxy, and the last round with edits."""
    host, first_port = consortium.host, consortium.base_port + PROXY_PORT_OFFSET
    consortium.get_public_addresses = lambda index: (
        f"{host}:{consortium.get_peer_port(index)}",
        f"https://{host}:{first_port + index}",
    )
    proxy = RateProxy({first_port + i: consortium.get_api_port(i) for i in range(VALIDATOR_COUNT)})
    consortium.create_public_benchmark(64, 4, threshold=0)
    tables = PUBLIC_SCHEDULE
    for registrar in REGISTRARS:
        indexes = range(BANK_COUNT // len(REGISTRARS))
        names = [f"Bank {index} of {registrar} ".ljust(NAME_LENGTH, "x") for index in indexes]
        for file_index in range(2):
            rows = ["name,recovery_key", *(f"{name},{create_public_key()}" for name in names)]
            consortium.write_file(f"{registrar}-{file_index}.csv", "\n".join(rows))
        tables += consortium.create_member("registrars", registrar) + "".join(
            f'[[banks]]\nname = "{name}"\npublic_key = "{create_public_key()}"\nregistrar = "{registrar}"\n'
            for name in names
        )
    # Without this key, each validator would reserve 448 MiB.
    consortium.validator_settings += "api_threads = 2\n"
    consortium.create_genesis(VALIDATOR_COUNT, 0, ROUND_SECONDS, "", tables, start_delay_seconds=12)
    consortium.start_validators(range(VALIDATOR_COUNT))
    last_round = 0
    for index in range(EDIT_COUNT):
        consortium.sleep_until_open(last_round + 1)
        commands = [
            f"member set-recovery-key --config {name}.toml --file {name}-{index % 2}.csv --wait" for name in REGISTRARS
        ]
        with ThreadPoolExecutor() as pool:
            last_round = max(report["round"] for report in pool.map(consortium.run_command, commands))
    consortium.wait_until_reported(last_round)
    return proxy, last_round


def run_scenario(consortium, is_control):
    proxy, last_round = create_ledger(consortium)
    arguments = f"ledger export {AUDITOR} --first-round 1 --last-round {last_round} --output"
    proxy.delivered_length = 0
    consortium.run_command(f"{arguments} unlimited")
    needed_length = proxy.delivered_length
    if not 28e6 < needed_length < 48e6:
        raise HarnessError(f"the unlimited export of {last_round} rounds took {needed_length} bytes")
    link_mbit_s = CONTROL_LINK_MBIT_S if is_control else LINK_MBIT_S
    proxy.bytes_per_second = link_mbit_s * 1e6 / 8
    proxy.delivered_length = proxy.max_connection_count = 0
    needed_seconds, start_time = needed_length / proxy.bytes_per_second, time.time()
    consortium.command_timeout_seconds = MAX_SLOWDOWN * needed_seconds + 10
    try:
        exit_status, report = consortium.try_command(f"{arguments} limited")
        outcome = f"failed ({report})" if exit_status else "ended"
    except subprocess.TimeoutExpired:
        exit_status, outcome = 1, "had not ended"
    file_count = len(list(consortium.directory.glob("limited/round-*.zkr")))
    summary = (
        f"at {link_mbit_s} Mbit/s an export that needs {needed_length / 1e6:.0f} MB and "
        f"{needed_seconds:.0f} s {outcome} after {time.time() - start_time:.0f} s and "
        f"{proxy.delivered_length / 1e6:.0f} MB, with {file_count} of {last_round} rounds and up to "
        f"{proxy.max_connection_count} connections"
    )
    return exit_status != 0, summary


if __name__ == "__main__":
    run_scenario_script(run_scenario)
