"""`ledger evidence export` omits a conflict without a warning, if its holder is unreachable for one page of timelines.

A mock with the key of validator 3 sends validator 0 two manifests of one round. The auditor's proxy then refuses the
first one to five connections to validator 0, as a restart during the export would. The control refuses none.
"""

import asyncio
import hashlib
import os
import socket
import ssl
import struct
import threading
import time

from cryptography.hazmat.primitives.serialization import load_pem_private_key
from harness import PUBLIC_BENCHMARK, run_scenario_script, wait_until
from member_setup import try_as

FAULTY_INDEX, HOLDER_INDEX, PROXY_PORT_OFFSET = 3, 0, 50
PAGE_LENGTH, START_DELAY_SECONDS, MANIFEST_DOMAIN = 32, -25, 35
MAX_REFUSAL_COUNT = 5


class RefusingProxy:
    """An HTTP CONNECT proxy to loopback that closes the next `refusal_count` tunnels to `refused_port`."""

    def __init__(self, host, port, refused_port):
        self.host, self.refused_port, self.refusal_count = host, refused_port, 0
        threading.Thread(target=asyncio.run, args=(self.serve_connections(port),), daemon=True).start()

    async def serve_connections(self, port):
        await (await asyncio.start_server(self.serve_tunnel, self.host, port)).serve_forever()

    async def serve_tunnel(self, reader, writer):
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
        if port == self.refused_port and self.refusal_count > 0:
            self.refusal_count -= 1
            return writer.close()
        server_reader, server_writer = await asyncio.open_connection(self.host, port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        # The other validators answer later, so that no request to `refused_port` is cancelled before it is made.
        delay_seconds = 0 if port == self.refused_port else 0.05
        await asyncio.gather(copy_bytes(reader, server_writer, 0), copy_bytes(server_reader, writer, delay_seconds))


async def copy_bytes(reader, writer, delay_seconds):
    try:
        while data := await reader.read(1 << 16):
            await asyncio.sleep(delay_seconds)
            writer.write(data)
    except OSError:
        pass
    writer.close()


def send_conflicting_manifests(consortium):
    """Returns the round of the two manifests."""
    name = f"validator-{FAULTY_INDEX}"
    consortium.run_command(f"key export-pem {name}.key --output {name}.pem")
    pem_path = consortium.directory / f"{name}.pem"
    key = load_pem_private_key(pem_path.read_bytes(), None)
    genesis_hash = bytes.fromhex(consortium.fetch_json(HOLDER_INDEX, "/v1/gateway")["newest_configuration_hash"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(pem_path)
    context.set_alpn_protocols(["zkpot/6", f"zkpot-peer/{consortium.public_keys[name]}"])
    address = (consortium.host, consortium.get_peer_port(HOLDER_INDEX))
    with context.wrap_socket(socket.create_connection(address, 5)) as connection:
        connection.sendall(genesis_hash + os.urandom(16) + b"\0")
        connection.recv(16)
        round_number = consortium.get_open_round() + 1
        consortium.sleep_until_open(round_number, 0.3)
        for content_hash in (b"\1" * 32, b"\2" * 32):
            claim = struct.pack("<Q", round_number) + content_hash
            signature = key.sign(hashlib.sha256(b"zkpot/1" + bytes([MANIFEST_DOMAIN]) + genesis_hash + claim).digest())
            signed = claim + struct.pack("<H", FAULTY_INDEX) + signature
            frame = b"\0\1" + struct.pack("<Q", round_number) + b"\x08" + signed
            connection.sendall(struct.pack("<I", len(frame)) + frame)
        time.sleep(0.3)
    return round_number


def run_scenario(consortium, is_control):
    consortium.validator_settings = PUBLIC_BENCHMARK + "allow_late_start = true\n"
    consortium.create_public_benchmark(100, 4)
    consortium.create_genesis(4, 1, 1, start_delay_seconds=START_DELAY_SECONDS)
    consortium.start_validators(range(4))
    consortium.wait_until_reported(consortium.get_open_round())
    consortium.stop_validator(FAULTY_INDEX)
    conflict_round = send_conflicting_manifests(consortium)
    consortium.wait_until_reported(conflict_round)
    consortium.start_validators([FAULTY_INDEX])
    last_round = (conflict_round - 1) // PAGE_LENGTH * PAGE_LENGTH + PAGE_LENGTH + 2
    consortium.wait_until_reported(last_round, FAULTY_INDEX)
    proxy_port = consortium.base_port + PROXY_PORT_OFFSET
    proxy = RefusingProxy(consortium.host, proxy_port, consortium.get_api_port(HOLDER_INDEX))
    consortium.create_client("auditor", settings=f'proxy = "http://{consortium.host}:{proxy_port}"')

    def export_evidence(refusal_count):
        """Returns the number of conflicts, and whether the command has failed or warned."""
        proxy.refusal_count = refusal_count
        exit_status, report, errors = try_as(consortium, "auditor", f"ledger evidence export --output {time.time_ns()}")
        print(
            f"{refusal_count} refusals: status {exit_status}, {len(report.get('conflicts', []))} conflicts, {errors!r}"
        )
        return len(report.get("conflicts", [])), bool(exit_status or errors)

    wait_until("an undisturbed export has the conflict", lambda: export_evidence(0)[0], 5)
    results = [export_evidence(0 if is_control else count) for count in range(1, MAX_REFUSAL_COUNT + 1)]
    silent_count = results.count((0, False))
    return silent_count > 0, (
        f"{silent_count} of {len(results)} exports reported no conflict, with status 0 and no warning, "
        f"although validator {HOLDER_INDEX} has one of round {conflict_round}"
    )


if __name__ == "__main__":
    run_scenario_script(run_scenario)
