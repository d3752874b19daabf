"""After one flipped bit, a validator replays bytes of a bank's refused proof as its own log frame.

Usage: python3 proof_bytes_replayed_as_frame.py ZKPOT_BINARY [--control]
BASE_PORT is the first of 8 ports.

A bank sends one invalid proof of 1 MiB that consists of 58,253 frames. Each has the checksum for one
guess of the proof's offset in the log, and an undecodable `ReportingState`. The bank reads no file of
the validator. The validator is killed, and one bit of that proof is flipped in its log.
Expected: it starts again. With --control the frames have wrong checksums.
"""

import os
import signal
import struct
import time
import zlib

from harness import run_scenario_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, flip_bit, try_starts
from old_release import OldRelease

MARKER = os.urandom(16)
PAYLOAD = struct.pack("<BIB", 1, 1, 0xFF)


def build_proof(checksum_mask):
    proof = bytearray(MARKER)
    for guessed_offset in range((PROOF_LENGTH - len(MARKER)) // (12 + len(PAYLOAD))):
        checksum = zlib.crc32(struct.pack("<Q", guessed_offset + len(proof)) + PAYLOAD)
        proof += struct.pack("<QI", len(PAYLOAD), checksum ^ checksum_mask) + PAYLOAD
    return bytes(proof)


def run_scenario(consortium, is_control):
    old_release = OldRelease(consortium, 600, 144, start_delay_seconds=0)
    sender, proof = ProofSender(consortium, "bank-0", 0, old_release.benchmark_digest), build_proof(int(is_control))
    wait_until("the proof is refused", lambda: sender.send_proof(proof) == "invalid_proof", 10)
    time.sleep(2)
    old_release.switch_to_tested_program(signal.SIGKILL)
    path = consortium.get_data_directory(0) / "log/000000.log"
    offset = path.read_bytes().find(MARKER)
    if offset < 0:
        raise RuntimeError("the log does not contain the proof")
    flip_bit(path, offset)
    is_ready, description = try_starts(consortium, 0, 40)
    return not is_ready, f"validator 0: {description}"


run_scenario_script(run_scenario)
