"""Without its watermark and index, a validator cannot start if the first log segment is missing.

Usage: python3 missing_segment_blocks_start.py ZKPOT_BINARY [--control]
BASE_PORT is the first of 8 ports. The temporary directory needs 1.2 GiB.

200 banks send invalid proofs of 1 MiB until the log of validator 0 has two segments. It is stopped,
and `log/000000.log`, `index.redb` and `watermark` are deleted.
Expected: it starts, and repairs them. With --control the watermark stays.
"""

import copy
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from disk_cluster import OLD_PROGRAM, PUBLIC_SCHEDULE, run_script, wait_until
from invalid_proofs import PROOF_LENGTH, ProofSender, try_starts


def run_scenario(cluster, is_control):
    # Release 0.3 stores the proofs of 1 MiB, and the tested program opens that log.
    new_program, cluster.program = cluster.program, OLD_PROGRAM
    digest = cluster.create_benchmark("public", 0)["digest"]
    keys = [Ed25519PrivateKey.generate() for _ in range(200)]
    banks = "".join(
        f'[[banks]]\nname = "b{index}"\npublic_key = "{key.public_key().public_bytes_raw().hex()}"\n'
        for index, key in enumerate(keys)
    )
    cluster.create_genesis(4, 1, 3, 144, 'benchmarks = ["public.zkb"]', PUBLIC_SCHEDULE + banks)
    cluster.start_validators(range(4))
    template, proof = ProofSender(cluster, "bank-0", 0, digest), os.urandom(PROOF_LENGTH)
    directory = cluster.get_data_directory(0)

    def send_proof(key):
        sender = copy.copy(template)
        sender.key = key
        sender.send_proof(proof)

    def extend_log():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(send_proof, keys))
        time.sleep(1)
        return (directory / "log/000001.log").exists()

    wait_until("round 1 is open", lambda: cluster.get_open_round() >= 1)
    wait_until("the log has two segments", extend_log, 120)
    cluster.stop_process("validator-0")
    cluster.program = new_program
    for name in ["log/000000.log", "index.redb"] + ([] if is_control else ["watermark"]):
        (directory / name).unlink()
    is_ready, description = try_starts(cluster, 0, 40)
    return not is_ready, f"validator 0: {description}"


run_script(run_scenario, 16360)
