#!/usr/bin/env python3
"""Archives a data directory that has `packs/index-copy` and `packs/stops`.

Four validators of release 0.3 are upgraded. The keys of validators 1 to 3 then admit a false score,
so validator 0 stops reporting. The archive has its files, the genesis and `expected.json`.
"""

import argparse
import hashlib
import json
import signal
import struct
import subprocess
import tempfile
from http.client import HTTPSConnection
from pathlib import Path

from harness import AUDITOR, Consortium, create_tls_context, wait_until
from nacl.signing import SigningKey

ROUND_SECONDS = 4
LAST_OLD_ROUND = 3
STOPPED_ROUND = 6
VALIDATOR_INDEXES = range(4)
BANK = "--config bank-0.toml"
# See docs/encoding.md for these offsets and domains.
LAYER_COUNT_OFFSET = 108
SCORE_OFFSET_FROM_END = 16 + 32 + 1 + 1
TRANSACTION_DOMAIN, REQUEST_DOMAIN, ADMISSION_DOMAIN = 2, 4, 32


def compute_hash(domain: int, encoding: bytes) -> bytes:
    return hashlib.sha256(b"zkpot/1" + bytes([domain]) + encoding).digest()


def read_key(consortium: Consortium, name: str) -> SigningKey:
    return SigningKey((consortium.directory / f"{name}.key").read_bytes()[12:44])


def send_direct_request(consortium: Consortium, index: int, request: bytes) -> None:
    context = create_tls_context()
    context.load_cert_chain(consortium.directory / "bank-0.pem")
    port = consortium.get_api_port(index)
    connection = HTTPSConnection(consortium.host, port, context=context, timeout=20)
    connection.request("POST", "/v1/direct", request, {"Content-Type": "application/octet-stream"})
    connection.getresponse().read()
    connection.close()


def admit_false_score(consortium: Consortium) -> bytes:
    """Claims a perfect score with the proof of another score, and returns the transaction's id."""
    consortium.run_command("key export-pem bank-0.key --output bank-0.pem")
    consortium.run_command(
        f"prove {BANK} --model model.zkm --round {STOPPED_ROUND} --output true.submission"
    )
    encoding = (consortium.directory / "true.submission").read_bytes()[12:-32]
    (layer_count,) = struct.unpack_from("<I", encoding, LAYER_COUNT_OFFSET)
    score_offset = LAYER_COUNT_OFFSET + 4 + 2 * layer_count + 32
    header = bytearray(encoding[: score_offset + SCORE_OFFSET_FROM_END])
    counts = struct.unpack_from("<4I", header, score_offset)
    perfect_score = (counts[0] + counts[3], counts[1] + counts[2], 0, 0)
    struct.pack_into("<4I", header, score_offset, *perfect_score)
    transaction_id = compute_hash(TRANSACTION_DOMAIN, bytes(header))

    genesis = consortium.run_command("genesis show genesis.zkc")
    configuration_hash = bytes.fromhex(genesis["configuration_hash"])
    round_bytes, claim = struct.pack("<Q", STOPPED_ROUND), transaction_id + bytes(32)
    digest = compute_hash(ADMISSION_DOMAIN, configuration_hash + round_bytes + claim)
    admission = b"\x02" + header + round_bytes + configuration_hash + claim + struct.pack("<I", 3)
    for index in VALIDATOR_INDEXES[1:]:
        signature = read_key(consortium, f"validator-{index}").sign(digest).signature
        admission += bytes([index, 0]) + signature
    consortium.sleep_until_open(STOPPED_ROUND, 0.1)
    for index in VALIDATOR_INDEXES:
        send_direct_request(consortium, index, admission)

    bank_key = read_key(consortium, "bank-0")
    transaction = header + bank_key.sign(transaction_id).signature + encoding[len(header) + 64 :]
    recipient = bytes(read_key(consortium, "validator-0").verify_key)
    digest = compute_hash(REQUEST_DOMAIN, transaction_id + recipient + bytes(32))
    request = b"\x03" + recipient + bytes(16) + bank_key.sign(digest).signature + bytes(4)
    send_direct_request(consortium, 0, request + transaction)
    return transaction_id


def write_archive(consortium: Consortium, new_program: Path, path: Path) -> None:
    directory = consortium.directory
    consortium.create_public_benchmark(row_count=200, feature_count=6)
    consortium.create_genesis(len(VALIDATOR_INDEXES), 1, ROUND_SECONDS)
    for index in VALIDATOR_INDEXES:
        consortium.start_validator(index)
    for round_number in range(1, LAST_OLD_ROUND + 1):
        consortium.sleep_until_open(round_number, 0.5)
        consortium.run_command(f"submit {BANK} --model model.zkm")
    consortium.run_command(f"ledger show {AUDITOR} --round {LAST_OLD_ROUND} --wait")
    consortium.program = new_program
    for index in VALIDATOR_INDEXES:
        consortium.stop_process(f"validator-{index}", signal.SIGTERM)
        consortium.start_validator(index)
        consortium.wait_until_ready([index])
    transaction_id = admit_false_score(consortium)
    wait_until("validator 0 stops reporting", (directory / "validator-0/packs/stops").exists)
    consortium.stop_process("validator-0", signal.SIGTERM)
    expected = {
        "last_old_round": LAST_OLD_ROUND,
        "stopped_round": STOPPED_ROUND,
        "stopped_id": transaction_id.hex(),
    }
    consortium.write_file("expected.json", json.dumps(expected, indent=2))
    names = ["expected.json", "genesis.zkc", "validator-0.key", "validator-0"]
    subprocess.run(["tar", "--sparse", "-czf", path, "-C", directory, *names], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path, help="the zkpot binary of release 0.3")
    parser.add_argument("new_program", type=Path, help="that of release 0.4")
    parser.add_argument("archive", type=Path, help="the .tar.gz file to write")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Consortium(arguments.old_program, directory) as consortium,
    ):
        write_archive(consortium, arguments.new_program.resolve(), arguments.archive)


if __name__ == "__main__":
    main()
