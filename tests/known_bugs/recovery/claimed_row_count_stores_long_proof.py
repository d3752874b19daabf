"""A proof whose length no model has on the round's benchmark is stored if its score claims more rows.

Usage: python3 claimed_row_count_stores_long_proof.py ZKPOT_BINARY [--control]
Environment: BASE_PORT is the first of 8 ports.

The benchmark has 2,000 rows. Each of 20 banks sends 513 KiB of random bytes, the length of a proof of an
8-128-112-1 network on 2^20 rows, with a score that counts 2^20 rows. Expected: none is stored, because the
validator holds the benchmark. With --control the score counts 2,000 rows.
"""

import collections
import os
import struct
import time

from api_consortium import Consortium, compute_hash, run_main
from direct_client import Stream, build_vote_request, encode_bytes, sign_transaction

BANK_COUNT = 20
PROOF_LENGTH = 524_960


def check_storage(binary, is_control):
    with Consortium(binary, bank_count=BANK_COUNT, default_port=26100) as consortium:
        digest = bytes.fromhex(consortium.create_benchmark("public", row_count=2000)["digest"])
        consortium.create_genesis(round_seconds=60)
        consortium.start_validators()
        consortium.sleep_until_open(1, 2)
        shape = struct.pack("<BHIHH", 0, 8, 2, 128, 112)
        score = struct.pack("<4I", 2000 if is_control else 1 << 20, 0, 0, 0)
        proofs, kinds = [os.urandom(PROOF_LENGTH) for _ in range(BANK_COUNT)], collections.Counter()
        for index, proof in enumerate(proofs):
            name, proof_hash = f"bank-{index}", compute_hash(3, encode_bytes(proof))
            body = b"\x03" + digest + shape + os.urandom(32) + score + proof_hash + b"\x02\x00"
            request = build_vote_request(consortium, 0, sign_transaction(consortium, name, 1, body, proof), bytes(16))
            kinds[Stream(consortium, 0, name).exchange_request(request)[0]] += 1
        if set(kinds) != {"invalid_proof"}:
            raise RuntimeError(f"the responses are {dict(kinds)}, expected only invalid_proof")
        time.sleep(2)
        consortium.processes["validator-0"].terminate()
        consortium.processes["validator-0"].wait(30)
        paths = (consortium.directory / "validator-0").rglob("*")
        content = b"".join(path.read_bytes() for path in paths if path.is_file())
        stored_count = sum(proof[-64:] in content for proof in proofs)
        return stored_count > 0, f"validator 0 stored {stored_count} of {BANK_COUNT} proofs of {PROOF_LENGTH} bytes"


if __name__ == "__main__":
    run_main(check_storage)
