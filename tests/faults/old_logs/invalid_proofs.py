"""Sends signed submissions with arbitrary proof bytes on streams, and damages log files."""

import hashlib
import os
import socket
import struct

from cryptography.hazmat.primitives.serialization import load_pem_private_key
from harness import create_tls_context, poll_until

PROOF_LENGTH = 1 << 20
STREAM_CONTEXT = create_tls_context("zkpot/3")
ERROR_CODES = {
    0: "late",
    1: "round_not_open",
    2: "no_quorum",
    3: "recovering",
    6: "invalid_proof",
    10: "submission_limit",
    12: "overloaded",
}


def compute_hash(domain, encoding):
    return hashlib.sha256(b"zkpot/1" + bytes([domain]) + encoding).digest()


def load_key(consortium, name):
    path = consortium.directory / f"{name}.pem"
    if not path.exists():
        consortium.run_command(f"key export-pem {name}.key --output {name}.pem")
    return load_pem_private_key(path.read_bytes(), None)


class ProofSender:
    def __init__(self, consortium, bank_name, validator_index, benchmark_digest):
        self.consortium, self.key = consortium, load_key(consortium, bank_name)
        self.port = consortium.get_api_port(validator_index)
        self.validator_key = load_key(consortium, f"validator-{validator_index}").public_key().public_bytes_raw()
        self.chain_id = bytes.fromhex(consortium.run_command("genesis show genesis.zkc")["chain_id"])
        self.benchmark_digest = bytes.fromhex(benchmark_digest)

    def send_proof(self, proof, round_number=None):
        """Returns the error code of the response, or None after a connection error."""
        proof = struct.pack("<I", len(proof)) + proof
        header = (
            self.chain_id
            + struct.pack("<Q", round_number or self.consortium.get_open_round())
            + self.key.public_key().public_bytes_raw()
            + b"\x03"
            + self.benchmark_digest
            + struct.pack("<BHI", 0, 8, 0)
            + os.urandom(32)
            + bytes(16)
            + compute_hash(3, proof)
            + b"\x02\x00"
        )
        transaction_id, nonce = compute_hash(2, header), os.urandom(16)
        signature = self.key.sign(compute_hash(4, transaction_id + self.validator_key + bytes(16) + nonce))
        request = (
            b"\x03" + self.validator_key + nonce + signature + bytes(4) + header + self.key.sign(transaction_id) + proof
        )
        try:
            with (
                STREAM_CONTEXT.wrap_socket(socket.create_connection(("127.0.0.1", self.port), 15)) as stream,
                stream.makefile("rb") as reader,
            ):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                stream.sendall(struct.pack("<IBI", len(request) + 5, 1, 1) + request)
                for _ in range(8):
                    frame = reader.read(*struct.unpack("<I", reader.read(4)))
                    if frame[0] == 0 and frame[5] == 0:
                        return ERROR_CODES.get(frame[6], frame[11:].decode())
        except (OSError, struct.error):
            return None


def build_item_chain(length):
    """Returns log items with key 1. Each value is a frame header that spans the remaining items, less one byte."""
    item = struct.Struct("<BIQI")
    return b"".join(
        item.pack(1, 12, max(0, count * item.size - 1), 0xFFFFFFFF) for count in reversed(range(length // item.size))
    )


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def try_starts(consortium, index, timeout_seconds):
    """Starts a validator up to three times. Returns whether it became ready, and a description."""
    name = f"validator-{index}"
    for _ in range(3):
        consortium.start_validator(index)
        process = consortium.processes[name]
        if not poll_until(
            lambda: process.poll() is not None or consortium.fetch_path(index, "/ready", 2)[0] == 200, timeout_seconds
        ):
            with open(f"/proc/{process.pid}/io") as file:
                read_count = next(line.split()[1] for line in file if line.startswith("syscr"))
            return False, (
                f"not ready after {timeout_seconds} s and {read_count} read calls; "
                f"/health has status {consortium.fetch_path(index, '/health', 2)[0]}"
            )
        if process.poll() is None:
            return True, "ready"
    last_line = (consortium.directory / f"{name}.log").read_text().splitlines()[-1]
    return False, f"3 starts exited with status {process.returncode}: {last_line}"
