"""Verification from start to end (section 8)."""

import hashlib
from pathlib import Path

from .errors import check_equal
from .group import Point
from .inputs import Benchmark, Statement, decode_benchmark, parse_statement
from .layout import Layout
from .network_inputs import list_input_columns
from .opening import verify_opening
from .sumcheck import Sumcheck
from .transcript import Transcript


def check_statement(benchmark: Benchmark, statement: Statement) -> None:
    positive_count = statement.true_positives + statement.false_negatives
    negative_count = statement.true_negatives + statement.false_positives
    check_equal("positive label count", positive_count, benchmark.labels.count(1))
    check_equal("negative label count", negative_count, benchmark.labels.count(0))


def compute_model_commitment(
    benchmark: Benchmark, statement: Statement, model_rows: list[Point]
) -> bytes:
    return hashlib.sha256(
        b"zkpot/commitment/v1"
        + statement.bank_id.to_bytes(4, "little")
        + statement.encode_architecture()
        + benchmark.schema.digest
        + b"".join(model_rows)
    ).digest()


def verify_proof(benchmark: Benchmark, statement: Statement, proof: bytes) -> None:
    """Raises `VerificationError` unless `proof` proves `statement` on `benchmark`."""
    check_statement(benchmark, statement)
    input_columns = list_input_columns(benchmark, statement.input_options)
    check_equal("input count", statement.feature_count, len(input_columns))
    layout = Layout(statement, len(benchmark.rows))
    hint_length = statement.get_hint_length()
    expected_length = layout.get_proof_length(statement.count_feature_sums(), hint_length)
    check_equal("proof length", len(proof), expected_length)

    transcript = Transcript(benchmark, statement, proof)
    rows = [transcript.read_point() for _ in layout.committed_rows]
    commitment = compute_model_commitment(benchmark, statement, rows[: layout.model_plane_count])
    check_equal("model commitment", commitment.hex(), statement.commitment.hex())

    sumcheck = Sumcheck(transcript)
    digit = sumcheck.reduce_constraints(benchmark, input_columns, statement, layout)
    verify_opening(layout, hint_length, rows, sumcheck, digit)


def read_vector(directory: Path) -> tuple[Benchmark, Statement, bytes]:
    """Reads the three files of a test vector (section 10)."""
    return (
        decode_benchmark((directory / "benchmark.bin").read_bytes()),
        parse_statement((directory / "statement.json").read_bytes()),
        (directory / "proof.bin").read_bytes(),
    )
