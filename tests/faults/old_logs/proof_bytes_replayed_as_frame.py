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

from disk_cluster import OLD_PROGRAM, run_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, flip_bit, try_starts

MARKER = os.urandom(16)
PAYLOAD = struct.pack("<BIB", 1, 1, 0xFF)


def build_proof(checksum_mask):
    proof = bytearray(MARKER)
    for guessed_offset in range((PROOF_LENGTH - len(MARKER)) // (12 + len(PAYLOAD))):
        checksum = zlib.crc32(struct.pack("<Q", guessed_offset + len(proof)) + PAYLOAD)
        proof += struct.pack("<QI", len(PAYLOAD), checksum ^ checksum_mask) + PAYLOAD
    return bytes(proof)


def run_scenario(cluster, is_control):
    # Release 0.3 stores the proofs of 1 MiB, and the tested program opens that log.
    new_program, cluster.program = cluster.program, OLD_PROGRAM
    digest = cluster.create_benchmark("public", 0)["digest"]
    cluster.create_genesis(4, 1, 600, 144, 'benchmarks = ["public.zkb"]', start_offset_seconds=0)
    cluster.start_validators(range(4))
    sender, proof = ProofSender(cluster, "bank-0", 0, digest), build_proof(int(is_control))
    wait_until("the proof is refused", lambda: sender.send_proof(proof) == "invalid_proof", 10)
    time.sleep(2)
    cluster.stop_process("validator-0", signal.SIGKILL)
    cluster.program = new_program
    path = cluster.get_data_directory(0) / "log/000000.log"
    offset = path.read_bytes().find(MARKER)
    if offset < 0:
        return False, "the log does not contain the bytes of the invalid proof"
    flip_bit(path, offset)
    is_ready, description = try_starts(cluster, 0, 40)
    return not is_ready, f"validator 0: {description}"


run_script(run_scenario, 16080)
