"""Compares the independent encoder with an id that validators have signed."""

import json
import tarfile
from pathlib import Path

from ledger_encoding import compute_id

FIXTURE_PATH = Path(__file__).parents[2] / "crates/zkpot/tests/fixtures/format-3.tar.gz"


def test_computes_the_id_of_a_network_with_input_options():
    with tarfile.open(FIXTURE_PATH) as archive:
        receipt = json.load(archive.extractfile("expected.json"))["receipt"]
    header = receipt["header"]
    assert any(header["body"]["submission"]["architecture"]["input_options"].values())
    assert compute_id(header) == receipt["certificate"]["claim"]["transaction_id"]
