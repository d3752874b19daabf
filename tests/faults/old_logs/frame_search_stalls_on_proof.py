"""After one flipped bit, the search for the next log frame takes quadratic time in a stored proof.

Usage: python3 frame_search_stalls_on_proof.py ZKPOT_BINARY [--control]
BASE_PORT is the first of 8 ports.

A bank sends one invalid proof of 1 MiB whose bytes parse as log items. The validator refuses it,
but has stored it. The validator is killed, and one bit of that proof is flipped in its log.
Expected: it is ready again within 60 s. With --control the proof has random bytes.
"""

import os
import signal
import time

from harness import run_scenario_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, build_item_chain, flip_bit, try_starts
from old_release import OldRelease

MARKER = os.urandom(16)


def run_scenario(consortium, is_control):
    old_release = OldRelease(consortium, 600, 144, start_delay_seconds=0)
    sender = ProofSender(consortium, "bank-0", 0, old_release.benchmark_digest)
    proof = MARKER + (os.urandom if is_control else build_item_chain)(PROOF_LENGTH - len(MARKER))
    wait_until("the proof is refused", lambda: sender.send_proof(proof) == "invalid_proof", 10)
    time.sleep(2)
    old_release.switch_to_tested_program(signal.SIGKILL)
    path = consortium.get_data_directory(0) / "log/000000.log"
    offset = path.read_bytes().find(MARKER)
    if offset < 0:
        raise RuntimeError("the log does not contain the proof")
    flip_bit(path, offset)
    start_time = time.monotonic()
    is_ready, description = try_starts(consortium, 0, 60)
    return not is_ready, f"validator 0, {time.monotonic() - start_time:.0f} s after its start: {description}"


run_scenario_script(run_scenario)
