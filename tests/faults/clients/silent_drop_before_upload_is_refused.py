"""A silent drop of the connections before the upload must not cost `submit` its round.

A CONNECT proxy, which accepts new connections at all times, silently drops its open tunnels once,
while `submit --model` reads the configuration. It is the first run after a rotation of the bank's key.
Expected: with the default `--retry-seconds`, it is saved. With --control, no tunnel is dropped.
"""

import threading
import time

from connect_proxy import ConnectProxy
from harness import run_scenario_script, wait_until


def check_scenario(consortium, is_control):
    consortium.thread_count = 2
    consortium.create_public_benchmark(400, 6)
    consortium.create_genesis(4, 1, 15, start_delay_seconds=6)
    consortium.start_validators(range(4))
    consortium.sleep_until_open(1, 0.1)
    edit = f'rotate_bank_key = {{ name = "bank-0", public_key = "{consortium.create_key("new")}" }}'
    consortium.sleep_until_open(consortium.submit_change([edit], range(4), waits_for_record=False), 0.3)
    lock, faulty_tunnels = threading.Lock(), []

    def observe_bytes(_tunnel, _is_upload, _data):
        with lock:
            if not faulty_tunnels:
                wait_until("all validators are connected", lambda: len(proxy.tunnels) >= 4)
                faulty_tunnels.extend(proxy.tunnels)
                if not is_control:
                    proxy.drop_open_tunnels()

    proxy = ConnectProxy(consortium.base_port + 38, observe_bytes=observe_bytes)
    consortium.create_client("bank-0", key_name="new", settings=f'proxy = "{proxy.url}"')
    start_time = time.monotonic()
    _, report = consortium.try_command("submit --config bank-0.toml --model model.zkm")
    outcome = report.get("outcome", "an error")
    return outcome != "saved", (
        f"it is {outcome} after {time.monotonic() - start_time:.1f} s and "
        f"{len(proxy.tunnels) - len(faulty_tunnels)} new connections: {report.get('message', report.get('error'))}"
    )


run_scenario_script(check_scenario)
