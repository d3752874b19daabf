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

from disk_cluster import OLD_PROGRAM, run_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, build_item_chain, flip_bit, try_starts

MARKER = os.urandom(16)


def run_scenario(cluster, is_control):
    # Release 0.3 stores the proofs of 1 MiB, and the tested program opens that log.
    new_program, cluster.program = cluster.program, OLD_PROGRAM
    digest = cluster.create_benchmark("public", 0)["digest"]
    cluster.create_genesis(4, 1, 600, 144, 'benchmarks = ["public.zkb"]', start_offset_seconds=0)
    cluster.start_validators(range(4))
    sender = ProofSender(cluster, "bank-0", 0, digest)
    proof = MARKER + (os.urandom if is_control else build_item_chain)(PROOF_LENGTH - len(MARKER))
    wait_until("the proof is refused", lambda: sender.send_proof(proof) == "invalid_proof", 10)
    time.sleep(2)
    cluster.stop_process("validator-0", signal.SIGKILL)
    cluster.program = new_program
    path = cluster.get_data_directory(0) / "log/000000.log"
    offset = path.read_bytes().find(MARKER)
    if offset < 0:
        return False, "the log does not contain the bytes of the invalid proof"
    flip_bit(path, offset)
    start_time = time.monotonic()
    is_ready, description = try_starts(cluster, 0, 60)
    return not is_ready, f"validator 0, {time.monotonic() - start_time:.0f} s after its start: {description}"


run_script(run_scenario, 16060)
