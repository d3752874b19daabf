"""Without its watermark and index, a validator cannot start if the first log segment is missing.

Usage: python3 missing_segment_blocks_start.py ZKPOT_BINARY [--control]
BASE_PORT is the first of 8 ports. The temporary directory needs 1.2 GiB.

200 banks send invalid proofs of 1 MiB until the log of validator 0 has two segments. It is stopped,
and `log/000000.log`, `index.redb` and `watermark` are deleted.
Expected: it starts, and repairs them. With --control the watermark stays.
"""

import copy
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import PUBLIC_SCHEDULE, run_scenario_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, try_starts
from old_release import OldRelease


def run_scenario(consortium, is_control):
    keys = [Ed25519PrivateKey.generate() for _ in range(200)]
    banks = "".join(
        f'[[banks]]\nname = "b{index}"\npublic_key = "{key.public_key().public_bytes_raw().hex()}"\n'
        for index, key in enumerate(keys)
    )
    old_release = OldRelease(consortium, 3, 144, tables=PUBLIC_SCHEDULE + banks)
    template, proof = ProofSender(consortium, "bank-0", 0, old_release.benchmark_digest), os.urandom(PROOF_LENGTH)
    directory = consortium.get_data_directory(0)

    def send_proof(key):
        sender = copy.copy(template)
        sender.key = key
        sender.send_proof(proof)

    def extend_log():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(send_proof, keys))
        time.sleep(1)
        return (directory / "log/000001.log").exists()

    wait_until("round 1 is open", lambda: consortium.get_open_round() >= 1)
    wait_until("the log has two segments", extend_log, 120)
    old_release.switch_to_tested_program(signal.SIGTERM)
    for name in ["log/000000.log", "index.redb"] + ([] if is_control else ["watermark"]):
        (directory / name).unlink()
    is_ready, description = try_starts(consortium, 0, 40)
    return not is_ready, f"validator 0: {description}"


run_scenario_script(run_scenario)
