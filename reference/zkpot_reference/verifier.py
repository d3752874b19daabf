"""Verification from start to end (section 8)."""

from pathlib import Path

from .errors import check_equal, check_range
from .forest import verify_forest
from .inputs import Benchmark, Statement, decode_benchmark, parse_statement
from .network import verify_network
from .shapes import ForestShape


def check_statement(benchmark: Benchmark, statement: Statement) -> None:
    if statement.proof_version < 3:
        check_range("feature count", len(benchmark.schema.columns), 1, 512)
        check_range("file length", benchmark.file_length, 1, 640 * 2**20)
    positive_count = statement.true_positives + statement.false_negatives
    negative_count = statement.true_negatives + statement.false_positives
    check_equal("positive label count", positive_count, benchmark.labels.count(1))
    check_equal("negative label count", negative_count, benchmark.labels.count(0))


def verify_proof(benchmark: Benchmark, statement: Statement, proof: bytes) -> None:
    """Raises `VerificationError` unless `proof` proves `statement` on `benchmark`."""
    check_statement(benchmark, statement)
    if isinstance(statement.shape, ForestShape):
        verify_forest(benchmark, statement, statement.shape, proof)
    else:
        verify_network(benchmark, statement, statement.shape, proof)


def read_vector(directory: Path) -> tuple[Benchmark, Statement, bytes]:
    """Reads the three files of a test vector (section 10)."""
    return (
        decode_benchmark((directory / "benchmark.bin").read_bytes()),
        parse_statement((directory / "statement.json").read_bytes()),
        (directory / "proof.bin").read_bytes(),
    )
