"""A silent drop of the connections during the upload must not cost `submit` its round.

Usage: python3 silent_drop_costs_the_round.py ZKPOT_BINARY [--control]

A CONNECT proxy, which accepts new connections at all times, drops the tunnels as `submit --model` sends its proof.
Expected: with the default `--retry-seconds`, it is saved. The control closes the connections instead.
"""

from connect_proxy import ConnectProxy
from harness import HarnessError, run_scenario_script

ROUND_SECONDS, MIN_PROOF_LENGTH = 30, 3000


def check_scenario(consortium, is_control):
    consortium.thread_count = 2
    consortium.create_public_benchmark(400, 6)
    consortium.create_genesis(4, 1, ROUND_SECONDS, start_delay_seconds=6)
    consortium.start_validators(range(4))
    consortium.sleep_until_open(1, 0.1)
    faulty_tunnels = []

    def observe_bytes(tunnel, is_upload, data):
        if is_upload and len(data) > MIN_PROOF_LENGTH and not faulty_tunnels:
            faulty_tunnels.extend(proxy.tunnels)
        if tunnel in faulty_tunnels:
            if is_control:
                raise ConnectionResetError
            tunnel.is_dropped = True

    proxy = ConnectProxy(consortium.base_port + 38, observe_bytes=observe_bytes)
    consortium.create_client("bank-0", settings=f'proxy = "{proxy.url}"')
    _, report = consortium.try_command("submit --config bank-0.toml --model model.zkm")
    if not faulty_tunnels:
        raise HarnessError(f"no upload exceeded MIN_PROOF_LENGTH = {MIN_PROOF_LENGTH}: {report}")
    new_count = len(proxy.tunnels) - len(faulty_tunnels)
    return report["outcome"] != "saved", f"it is {report['outcome']} after {new_count} new connections"


run_scenario_script(check_scenario)
