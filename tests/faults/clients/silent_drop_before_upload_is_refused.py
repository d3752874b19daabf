"""A silent drop of the connections before the upload must not cost `submit` its round.

A CONNECT proxy, which accepts new connections at all times, silently drops its open tunnels once,
while `submit --model` reads the configuration. It is the first run after a rotation of the bank's key.
Expected: with the default `--retry-seconds`, it is saved. With --control, no tunnel is dropped.
"""

import threading
import time

from consortium import ConnectProxy, run_scenario, wait_until


def check_scenario(consortium, is_control):
    consortium.train_model("model", 1)
    consortium.launch(15)
    consortium.sleep_until_open(consortium.rotate_bank_key("bank", "new"), 0.3)
    lock, faulty_tunnels = threading.Lock(), []

    def observe_bytes(_tunnel, _is_upload, _data):
        with lock:
            if not faulty_tunnels:
                wait_until("all validators are connected", lambda: len(proxy.tunnels) >= 4)
                faulty_tunnels.extend(proxy.tunnels)
                if not is_control:
                    proxy.drop_open_tunnels()

    proxy = ConnectProxy(consortium.base_port + 38, observe_bytes=observe_bytes)
    consortium.write_client_config("bank", key="new", extra=f'proxy = "{proxy.url}"')
    start_time = time.monotonic()
    _, report = consortium.try_command("submit --config bank.toml --model model.zkm")
    outcome = report.get("outcome", "an error")
    return outcome != "saved", (
        f"it is {outcome} after {time.monotonic() - start_time:.1f} s and "
        f"{len(proxy.tunnels) - len(faulty_tunnels)} new connections: {report.get('message', report.get('error'))}"
    )


run_scenario(check_scenario, 24500)
