#!/usr/bin/env python3
"""Runs four validators and two banks, with deploy/haproxy.cfg in front of each validator.

It runs in a mount namespace of its own, whose /etc/hosts resolves the validators' names to
loopback.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from harness import AUDITOR, Consortium, wait_until

TEMPLATE_PATH = Path(__file__).parent.parent / "deploy/haproxy.cfg"
VALIDATOR_COUNT = 4
FIRST_PROXY_PORT = 9000
ROUND_SECONDS = 4
PEER_ADDRESS = "127.0.0.1"
PROXY_ADDRESS = "127.0.0.8"
NON_MEMBER_ADDRESS = "127.0.0.9"
REFUSAL_MESSAGE = "refused a peer connection"


class ProxiedConsortium(Consortium):
    def get_public_addresses(self, index: int) -> tuple[str, str]:
        port = FIRST_PROXY_PORT + index
        return f"peers.v{index}.test:{port}", f"https://api.v{index}.test:{port}"

    def write_proxy_configuration(self, index: int) -> None:
        # Both versions of the protocol are in use, with health checks.
        options = ["send-proxy-v2", "send-proxy"][index // 2] + " check inter 200ms rise 1"
        replacements = {
            "bind :443": f"bind {self.host}:{FIRST_PROXY_PORT + index}",
            "north.example": f"v{index}.test",
            "127.0.0.1:7000": f"{self.host}:{self.get_peer_port(index)} source {self.host}",
            "127.0.0.1:7001": f"{self.host}:{self.get_api_port(index)} source {self.host}",
            "send-proxy-v2": options,
            "maxconn 8000": "maxconn 400",
            # A connection then reaches a validator only with a server name and ALPN.
            "accept if { req.ssl_hello_type 1 }": "reject unless { req.ssl_alpn -m found }",
        }
        text = TEMPLATE_PATH.read_text()
        for original, replacement in replacements.items():
            assert original in text, f"{TEMPLATE_PATH} lacks {original!r}"
            text = text.replace(original, replacement)
        self.write_file(f"haproxy-{index}.cfg", text)

    def start_proxy(self, index: int) -> None:
        name = f"haproxy-{index}"
        self.start_program(name, ["haproxy", "-db", "-f", f"{name}.cfg"])

    def start_all(self) -> None:
        indexes = range(VALIDATOR_COUNT)
        names = [f"{port}.v{index}.test" for port in ("peers", "api") for index in indexes]
        self.write_file("hosts", "\n".join(f"{self.host} {name}" for name in names))
        subprocess.run(["mount", "--bind", self.directory / "hosts", "/etc/hosts"], check=True)
        os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"
        self.create_public_benchmark(row_count=500, feature_count=8)
        self.validator_settings += f'trusted_proxies = ["{self.host}"]\nallow_late_start = true'
        self.create_genesis(VALIDATOR_COUNT, 2, ROUND_SECONDS)
        for index in indexes:
            self.write_proxy_configuration(index)
            self.start_proxy(index)
            self.start_validator(index)
        self.wait_until_connected()

    def wait_until_connected(self) -> None:
        def is_connected() -> bool:
            _, report = self.try_command(f"status {AUDITOR}")
            rows = report["validators"]
            return not any(row["error"] or row["unreachable_peers"] for row in rows)

        wait_until("every validator has a link to every other", is_connected, 120)
        self.wait_until_ready(range(VALIDATOR_COUNT))

    def check_submissions(self) -> None:
        for bank in range(self.bank_count):
            self.sleep_until_open(self.get_open_round() + 1)
            report = self.run_command(f"submit --config bank-{bank}.toml --model model.zkm")
            command = f"ledger show {AUDITOR} --round {report['round']} --wait"
            entries = self.run_command(command)["entries"]
            assert [entry["submission_id"] for entry in entries] == [report["submission_id"]]

    def list_refusals(self, index: int) -> list[dict[str, str]]:
        """Omits those of the peers, which abandon handshakes while the others start."""
        lines = (self.directory / f"validator-{index}.log").read_text().splitlines()
        refusals = [json.loads(line) for line in lines if REFUSAL_MESSAGE in line]
        return [
            refusal for refusal in refusals if not refusal["address"].startswith(f"{PEER_ADDRESS}:")
        ]

    def check_source_address(self, index: int) -> None:
        """The log must name a non-member's address, not HAProxy's, and no health check."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.set_alpn_protocols(["http/1.1"])
        address = (self.host, FIRST_PROXY_PORT + index)

        # A validator logs one refusal in 10 s.
        def is_refusal_logged() -> bool:
            with (
                socket.create_connection(address, 10, (NON_MEMBER_ADDRESS, 0)) as connection,
                suppress(OSError),
            ):
                context.wrap_socket(connection, server_hostname=f"peers.v{index}.test")
            return bool(self.list_refusals(index))

        wait_until(f"validator {index} logs a refusal", is_refusal_logged, 120)
        for refusal in self.list_refusals(index):
            assert refusal["address"].startswith(f"{NON_MEMBER_ADDRESS}:"), refusal

    def run_checks(self) -> None:
        self.start_all()
        self.check_submissions()
        self.check_source_address(0)
        self.check_source_address(2)
        for index in range(VALIDATOR_COUNT):
            self.stop_process(f"haproxy-{index}", signal.SIGKILL)
        exit_status, report = self.try_command(f"status {AUDITOR}")
        assert exit_status == 1, f"a validator is reachable without HAProxy: {report}"
        for index in range(VALIDATOR_COUNT):
            self.start_proxy(index)
        self.wait_until_connected()
        self.check_submissions()
        audit = self.run_command(f"audit {AUDITOR}")
        assert (audit["result"], audit["proof_count"]) == ("passed", 4), audit


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/zkpot"))
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        command = [sys.executable, *sys.argv, "--in-namespace"]
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", *command])
    directory = Path(tempfile.mkdtemp(prefix="zkpot-haproxy-"))
    print(f"the logs are in {directory}, which is removed if all checks pass", flush=True)
    with ProxiedConsortium(arguments.program, directory, host=PROXY_ADDRESS) as consortium:
        consortium.run_checks()
    shutil.rmtree(directory)
    print("all checks passed")


if __name__ == "__main__":
    main()
