"""A submission that is on time at f + 1 correct validators is lost if one of their votes takes over 1 s.

`zkpot submit` starts 0.39 s before the deadline. Validators 0 and 1 have the request on time, and 2 and 3
get it 0.3 s after the deadline. The vote of validator 1 reaches the bank 2.5 s after the deadline. All validators are
correct, and all conditions of the guarantee in `docs/protocol.md` hold. The control starts 1.2 s before the deadline.
"""

import socket
import threading
import time
from contextlib import suppress

from batch_client import get_deadline, prove_submission, sleep_until
from harness import AUDITOR, HarnessError, run_scenario_script

VALIDATOR_COUNT, ROUND_SECONDS, REMAINING_SECONDS, PROXY_PORT_OFFSET = 4, 60, 15, 50
SLOW_INDEX, LATE_INDEXES = 1, (2, 3)
# Relative to the deadline, in seconds.
START_OFFSET, CONTROL_START_OFFSET, LATE_OFFSET, VOTE_OFFSET = -0.39, -1.2, 0.3, 2.5
# A stream has carried a vote request once it has uploaded this many bytes.
MIN_REQUEST_LENGTH = 4_000


class DelayProxy:
    """Delays the bytes between clients and the API of one validator, and drops none."""

    def __init__(self, consortium, index):
        self.target, self.index = (consortium.host, consortium.get_api_port(index)), index
        self.deadline, self.request_times = get_deadline(consortium, 1), []
        self.listener = socket.create_server((consortium.host, self.target[1] + PROXY_PORT_OFFSET))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=self.listener.accept()[:1], daemon=True).start()

    def serve_connection(self, client):
        with suppress(OSError), client, socket.create_connection(self.target) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            data, length = client.recv(1 << 16), 0
            is_stream = b"zkpot/3" in data
            threading.Thread(target=self.copy_responses, args=(server, client, is_stream), daemon=True).start()
            while data:
                if is_stream and length < MIN_REQUEST_LENGTH <= length + len(data):
                    self.request_times.append(time.time())
                length += len(data)
                if is_stream and self.index in LATE_INDEXES:
                    sleep_until(self.deadline + LATE_OFFSET)
                server.sendall(data)
                data = client.recv(1 << 16)

    def copy_responses(self, server, client, is_stream):
        with suppress(OSError):
            while data := server.recv(1 << 16):
                if is_stream and self.index == SLOW_INDEX and self.request_times:
                    sleep_until(self.deadline + VOTE_OFFSET)
                client.sendall(data)


def run_scenario(consortium, is_control):
    get_addresses = consortium.get_public_addresses
    consortium.get_public_addresses = lambda index: (
        get_addresses(index)[0],
        f"https://{consortium.host}:{consortium.get_api_port(index) + PROXY_PORT_OFFSET}",
    )
    consortium.create_public_benchmark(200, 4)
    consortium.create_genesis(VALIDATOR_COUNT, 1, ROUND_SECONDS, start_delay_seconds=REMAINING_SECONDS - ROUND_SECONDS)
    deadline = get_deadline(consortium, 1)
    start_time = deadline + (CONTROL_START_OFFSET if is_control else START_OFFSET)
    proxies = [DelayProxy(consortium, index) for index in range(VALIDATOR_COUNT)]
    consortium.start_validators(range(VALIDATOR_COUNT))
    consortium.create_client("bank-0", settings='benchmarks = ["public.zkb"]')
    name = prove_submission(consortium, 0, 1)["file"]
    if time.time() > start_time:
        raise HarnessError(f"the setup has ended {deadline - time.time():.1f} s before the deadline")
    sleep_until(start_time)
    consortium.start_process("submit", f"submit --config bank-0.toml --submission {name}")
    status = consortium.processes["submit"].wait(40)
    leads = [round(deadline - min(proxies[index].request_times, default=0), 2) for index in (0, SLOW_INDEX)]
    if not all(0.03 < lead < 3 for lead in leads):
        raise HarnessError(f"the requests have reached validators 0 and 1 {leads} s before the deadline")
    entry_count = len(consortium.run_command(f"ledger show {AUDITOR} --round 1 --wait")["entries"])
    return entry_count == 0, (
        f"after requests {leads} s before the deadline, `submit` exited with status {status}, "
        f"and the record has {entry_count} entries"
    )


if __name__ == "__main__":
    run_scenario_script(run_scenario)
