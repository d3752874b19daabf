"""Compares the independent encoder with an id that validators have signed, and with the manual."""

import json
import re
import tarfile
from pathlib import Path

from ledger_encoding import NODE, compute_batch_id, compute_hash, compute_id

FIXTURE_PATH = Path(__file__).parents[2] / "crates/zkpot/tests/fixtures/format-3.tar.gz"
ENCODING_PATH = Path(__file__).parents[2] / "docs/encoding.md"
# The Ed25519 public key of the seed of 32 bytes 1.
PUBLIC_KEY = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c"
BATCH_ATTEMPT = 51


def test_computes_the_id_of_a_network_with_input_options():
    with tarfile.open(FIXTURE_PATH) as archive:
        receipt = json.load(archive.extractfile("expected.json"))["receipt"]
    header = receipt["header"]
    assert any(header["body"]["submission"]["architecture"]["input_options"].values())
    assert compute_id(header) == receipt["certificate"]["claim"]["transaction_id"]


def test_a_receipts_path_leads_to_the_documented_batch_id():
    expected = re.search(r"\| batch id \| `(\w+)`", ENCODING_PATH.read_text())[1]
    body = {"registration": {"sequence_number": 1, "commitment": "03" * 32}}
    receipt = {
        "header": {"chain_id": "02" * 32, "round": 7, "sender": PUBLIC_KEY, "body": body},
        "attempt_id": compute_hash(BATCH_ATTEMPT, bytes.fromhex(PUBLIC_KEY + "05" * 16)),
        "member_count": 3,
        "member_index": 2,
        "path": [compute_hash(NODE, bytes.fromhex("08" * 32 + "09" * 32))],
    }
    assert compute_batch_id(receipt) == expected
    for edit in ({"member_index": 3}, {"member_count": 4}, {"path": receipt["path"] * 2}):
        assert compute_batch_id({**receipt, **edit}) is None
