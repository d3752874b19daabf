"""After one flipped bit, a validator serves a final round's header that a bank wrote into a refused proof.

Usage: python3 proof_bytes_replace_header.py ZKPOT_BINARY [--control]
BASE_PORT is the first of 8 ports.

The proof consists of log frames with an altered header of round 1, each for one guess of the offset in
validator 0's log. The guesses are around the log length of validator 1, as its operator could read it.
Validator 0 is killed, and one bit of that proof is flipped in its log.
Expected: it serves the same header as before. With --control no bit is flipped.
"""

import os
import signal
import struct
import time
import zlib

from harness import run_scenario_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, flip_bit
from old_release import OldRelease

MARKER = os.urandom(16)
HEADER_PATH = "/v1/records/1/header"


def fetch_encoded_header(consortium):
    return consortium.fetch_path(0, HEADER_PATH, accept="application/octet-stream")[1]


def build_proof(encoded_header, estimated_offset):
    payload = struct.pack("<BQI", 4, 1, len(encoded_header)) + encoded_header
    proof, frame_count = bytearray(MARKER), (PROOF_LENGTH - len(MARKER)) // (12 + len(payload))
    first_offset = max(0, estimated_offset - frame_count // 2)
    for guessed_offset in range(first_offset, first_offset + frame_count):
        checksum = zlib.crc32(struct.pack("<Q", guessed_offset + len(proof)) + payload)
        proof += struct.pack("<QI", len(payload), checksum) + payload
    return bytes(proof)


def run_scenario(consortium, is_control):
    old_release = OldRelease(consortium, 600, 144, start_delay_seconds=-585)
    wait_until("round 1 is reported", lambda: consortium.fetch_metric(0, "reported_round") == 1)
    time.sleep(4)
    expected, encoding = consortium.fetch_json(0, HEADER_PATH)["header"], fetch_encoded_header(consortium)
    altered = encoding.replace(bytes.fromhex(expected["balances_hash"]), b"\xee" * 32)
    if altered == encoding:
        raise RuntimeError("the encoded header does not contain balances_hash")
    (log_length,) = struct.unpack_from("<Q", (consortium.get_data_directory(1) / "watermark").read_bytes())
    sender, proof = (
        ProofSender(consortium, "bank-0", 0, old_release.benchmark_digest),
        build_proof(altered, log_length + 320),
    )
    wait_until("the proof is refused", lambda: sender.send_proof(proof) == "invalid_proof", 10)
    time.sleep(2)
    old_release.switch_to_tested_program(signal.SIGKILL)
    path = consortium.get_data_directory(0) / "log/000000.log"
    if (offset := path.read_bytes().find(MARKER)) < 0:
        raise RuntimeError("the log does not contain the proof")
    if not is_control:
        flip_bit(path, offset)
    consortium.start_validators([0])
    wrong_hashes = []
    for _ in range(30):
        actual = (consortium.fetch_json(0, HEADER_PATH) or {"header": expected})["header"]
        wrong_hashes += [actual["balances_hash"]] if actual != expected else []
        time.sleep(1)
    return bool(wrong_hashes), (
        f"{len(wrong_hashes)} of 30 reads in 30 s returned another header of round 1, with "
        f"balances_hash {set(wrong_hashes)}"
    )


run_scenario_script(run_scenario)
