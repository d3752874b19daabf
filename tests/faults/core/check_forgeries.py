"""Sends the proofs of zkpot-proof's cheating provers of version 3 to real validators (BR-4, PF-1, PF-3).

Usage: FORGERY_DIRECTORY=D python3 check_forgeries.py ZKPOT_BINARY [--control]
To fill D, apply export_forgeries.patch, which changes only test code, and run `cargo test --release -p zkpot-proof --lib v3::` with that variable.
Each benchmark gets a ledger with the tests' chain id, round, bank id and key. Honest and forged proofs share batches.
`--control` plants a violation: it labels each honest proof as a forgery.
"""

import hashlib
import os
import random
import shutil
import signal
import sys
from collections import Counter
from pathlib import Path

import formats
from formats import compute_id, decode_value, has_member, hash_value
from harness import Consortium, HarnessError, run_scenario_script

sys.path.append(str(Path(__file__).parent.parent))
from batch_client import Batch, Stream, list_error_codes, read_key, sign_transaction

formats.STRUCTS["Forgery"] = (
    "is_valid:u8 test:string chain_id round:u64 bank_id:u32 bank_key proof_version:u8 shape:Shape commitment"
    " score:Score proof:bytes"
)
CHAIN_ID, BANK_ID, BANK_SEED, ROUND, ROUND_SECONDS, BATCH_SIZE = "01" * 32, 3, bytes([7] * 32), 2, 600, 8


def replace_value(path, offset, value):
    content = bytearray(path.read_bytes()[:-32])
    content[12 + offset : 12 + offset + len(value)] = value
    path.write_bytes(content + hashlib.sha256(content).digest())


def check_benchmark(consortium, source, is_planted, counts):
    forgeries = [decode_value("Forgery", path.read_bytes()) for path in sorted(source.glob("*.forgery"))]
    context = {"chain_id": CHAIN_ID, "round": ROUND, "bank_id": BANK_ID, "proof_version": 3}
    forgeries = [forgery for forgery in forgeries if context.items() <= forgery.items()]
    random.Random(1).shuffle(forgeries)
    shutil.copy(source / "public.zkb", consortium.directory)
    consortium.create_key("bank-3")
    replace_value(consortium.directory / "bank-3.key", 0, BANK_SEED)
    key = read_key(consortium, "bank-3")
    consortium.public_keys["bank-3"] = key.verify_key.encode().hex()
    consortium.validator_settings += "allow_late_start = true\n"
    consortium.create_genesis(1, 4, ROUND_SECONDS, start_delay_seconds=-ROUND_SECONDS - 1)
    replace_value(consortium.directory / "genesis.zkc", 0, bytes.fromhex(CHAIN_ID))
    violations, by_id = [], {}
    for forgery in forgeries:
        body = {**forgery, "benchmark_digest": source.name, "cutoff_record_hash": None}
        body["proof_hash"] = hash_value(3, "bytes", forgery["proof"])
        transaction = sign_transaction(key, {**context, "body": ["submission", body]}, forgery["proof"])
        if forgery["bank_key"] == consortium.public_keys["bank-3"]:
            by_id[compute_id(transaction["header"])] = forgery, transaction
    items = list(by_id.values())
    for start in range(0, len(items), BATCH_SIZE):
        # A bank has only eight submissions in a round, so each batch gets an empty validator.
        consortium.start_validators([0])
        stream = Stream(consortium, 0, "bank-3")
        group = items[start : start + BATCH_SIZE]
        batch = Batch([(key, transaction) for _, transaction in group])
        number = stream.send_request(batch.encode_vote_request(stream.validator_key))
        if not stream.wait_for_response(number, 30):
            raise HarnessError(f"no final response on benchmark {source.name}")
        results = stream.responses[number]
        votes = [result[1][1]["vote"] for result in results if batch.record_vote(result)]
        codes = {code for result in results for code in list_error_codes(result)}
        counts.update(f"batch with {code}" for code in codes)
        for index, (forgery, _) in enumerate(group):
            is_voted = any(has_member(vote["verified"], index) for vote in votes)
            is_valid = forgery["is_valid"] and not is_planted
            counts[
                f"{forgery['shape'][0]} {'honest' if is_valid else 'forged'} {'voted' if is_voted else 'refused'}"
            ] += 1
            counts[f"test {forgery['test']}"] += 1
            if is_voted != bool(is_valid) and (is_voted or codes == {"invalid_proof"}):
                violations.append(forgery["test"])
        consortium.stop_validator(0, signal.SIGKILL)
        consortium.delete_data(0)
    if items and "panicked" in (consortium.directory / "validator-0.log").read_text():
        violations.append("panic")
    return violations


def run_scenario(outer, is_planted):
    counts, violations = Counter(), []
    for source in sorted(Path(os.environ["FORGERY_DIRECTORY"]).iterdir())[: 5 if is_planted else None]:
        (outer.directory / source.name).mkdir()
        with Consortium(outer.program, outer.directory / source.name, outer.base_port) as consortium:
            violations += check_benchmark(consortium, source, is_planted, counts)
            counts["ledgers"] += 1
    test_count = sum(name.startswith("test ") for name in counts)
    totals = {name: count for name, count in sorted(counts.items()) if not name.startswith("test ")}
    return bool(violations), f"{totals} from {test_count} tests; violations: {dict(Counter(violations))}"


if __name__ == "__main__":
    run_scenario_script(run_scenario)
