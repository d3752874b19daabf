"""After one flipped bit, a stored invalid proof stops the pruning of a running validator, and its SIGTERM.

Usage: python3 frame_search_stops_pruning.py ZKPOT_BINARY [--control]
BASE_PORT is the first of 8 ports.

A bank sends one invalid proof of 1 MiB whose bytes parse as log items. One bit of it is flipped in the
log of the running validator 0. Expected: the validators prune 12 rounds within 60 s, and
SIGTERM stops validator 0 within 20 s. With --control the proof has random bytes.
"""

import os
import signal
import time

from harness import poll_until, run_scenario_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, build_item_chain, flip_bit
from old_release import OldRelease

MARKER = os.urandom(16)


def run_scenario(consortium, is_control):
    consortium.validator_settings += "log_retention_seconds = 12\n"
    old_release = OldRelease(consortium, 2, 3)
    sender = ProofSender(consortium, "bank-0", 0, old_release.benchmark_digest)
    proof = MARKER + (os.urandom if is_control else build_item_chain)(PROOF_LENGTH - len(MARKER))
    wait_until("round 1 is open", lambda: consortium.get_open_round() >= 1)
    wait_until("the proof is refused", lambda: sender.send_proof(proof) == "invalid_proof", 10)
    old_release.switch_to_tested_program(signal.SIGTERM)
    consortium.start_validators([0])
    time.sleep(6)
    path = consortium.get_data_directory(0) / "log/000000.log"
    if (offset := path.read_bytes().find(MARKER)) < 0:
        raise RuntimeError("the log does not contain the proof")
    flip_bit(path, offset)
    poll_until(lambda: all(consortium.fetch_metrics(index).get("pruned_round", -1) >= 12 for index in range(4)), 60)
    pruned_rounds = [consortium.fetch_metrics(index).get("pruned_round", -1) for index in range(4)]
    process = consortium.processes["validator-0"]
    process.terminate()
    has_exited = poll_until(lambda: process.poll() is not None, 20)
    return (
        min(pruned_rounds) < 12 or not has_exited,
        f"the pruned rounds are {pruned_rounds}; validator 0 exited within 20 s of SIGTERM: {has_exited}",
    )


run_scenario_script(run_scenario)
