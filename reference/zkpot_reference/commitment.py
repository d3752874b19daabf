"""The committed rows and the model commitment (section 5)."""

import hashlib

from .errors import check_equal
from .group import Point
from .inputs import Benchmark, Statement
from .transcript import Transcript


def read_rows(
    transcript: Transcript,
    benchmark: Benchmark,
    statement: Statement,
    row_indexes: list[int],
    model_row_count: int,
) -> dict[int, Point]:
    """Reads the rows' commitments, of which the first must give the statement's commitment."""
    commitments = [transcript.read_point() for _ in row_indexes]
    digest = hashlib.sha256(
        statement.shape.COMMITMENT_LABEL
        + statement.bank_id.to_bytes(4, "little")
        + statement.shape.encode()
        + benchmark.schema.digest
        + b"".join(commitments[:model_row_count])
    )
    check_equal("model commitment", digest.hexdigest(), statement.commitment.hex())
    return dict(zip(row_indexes, commitments, strict=True))
