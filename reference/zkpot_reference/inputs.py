"""The public inputs: the benchmark file and the statement (section 2)."""

import hashlib
import json
import struct
from dataclasses import dataclass
from typing import Any

from .errors import VerificationError, check_equal, check_range, parse_integer
from .reader import Reader
from .schema import FEATURE_OFFSET, Schema, read_schema
from .shapes import Architecture, ForestShape, parse_architecture, parse_forest_shape

DIGEST_LENGTH = 32


@dataclass(frozen=True)
class Benchmark:
    schema: Schema
    digest: bytes
    rows: list[tuple[int, ...]]
    fractions: list[tuple[int, ...]]
    labels: bytes
    file_length: int


@dataclass(frozen=True)
class Statement:
    chain_id: bytes
    round: int
    bank_id: int
    bank_key: bytes
    proof_version: int
    shape: Architecture | ForestShape
    commitment: bytes
    true_positives: int
    true_negatives: int
    false_positives: int
    false_negatives: int

    def get_hint_length(self) -> int:
        """Returns `2^h` (section 2.3)."""
        return 128 if self.proof_version == 1 else 64

    def encode(self) -> bytes:
        return (
            self.chain_id
            + struct.pack("<QI", self.round, self.bank_id)
            + self.bank_key
            + (bytes([self.proof_version, self.shape.FAMILY]) if self.proof_version > 1 else b"")
            + self.shape.encode()
            + self.commitment
            + struct.pack("<II", self.true_positives, self.true_negatives)
            + struct.pack("<II", self.false_positives, self.false_negatives)
        )


def decode_benchmark(contents: bytes) -> Benchmark:
    body, checksum = contents[:-DIGEST_LENGTH], contents[-DIGEST_LENGTH:]
    reader = Reader(body)
    check_equal("magic", reader.read_bytes(8), b"ZKPOTBEN")
    format_version = reader.read_u32()
    check_range("version", format_version, 1, 2)
    check_equal("checksum", checksum.hex(), hashlib.sha256(body).hexdigest())
    schema = read_schema(reader, format_version)
    salt = reader.read_bytes(DIGEST_LENGTH)
    features = reader.read_bytes(2 * reader.read_u32())
    labels = reader.read_bytes(reader.read_u32())
    fractions = reader.read_bytes(2 * reader.read_u32()) if format_version == 2 else b""
    check_equal("trailing byte count", len(body) - reader.offset, 0)

    row_count, feature_count = len(labels), len(schema.columns)
    fraction_count = sum(column.has_fractions for column in schema.columns)
    check_range("row count", row_count, 1, 2**20)
    check_equal("feature value count", len(features) // 2, row_count * feature_count)
    check_equal("fraction count", len(fractions) // 2, row_count * fraction_count)
    check_range("largest label", max(labels), 0, 1)
    rows = list(struct.iter_unpack(f"<{feature_count}h", features))
    fraction_rows = list(struct.iter_unpack(f"<{fraction_count}h", fractions)) if fractions else []
    for index, column in enumerate(schema.columns):
        if not all(column.is_valid_code(row[index] + FEATURE_OFFSET) for row in rows):
            raise VerificationError(f"column {index} has an invalid code")

    header = b"zkpot/benchmark/v1" + schema.digest + salt + struct.pack("<I", row_count)
    digest = hashlib.sha256(header + features + labels + fractions).digest()
    return Benchmark(schema, digest, rows, fraction_rows, labels, len(contents))


def parse_digest(name: str, value: Any) -> bytes:
    digest = bytes.fromhex(value)
    check_equal(f"length of {name}", len(digest), DIGEST_LENGTH)
    return digest


def parse_statement(contents: bytes) -> Statement:
    """Parses the JSON form of section 10 and checks the limits of section 2.2."""
    try:
        document = json.loads(contents)
        context, is_forest = document["context"], "forest" in document
        check_equal("presence of an architecture", "architecture" in document, not is_forest)
        return Statement(
            chain_id=parse_digest("chain_id", context["chain_id"]),
            round=parse_integer("round", context["round"], 0, 2**64 - 1),
            bank_id=parse_integer("bank_id", context["bank_id"], 0, 2**32 - 1),
            bank_key=parse_digest("bank_key", context["bank_key"]),
            proof_version=parse_integer("proof_version", context.get("proof_version", 1), 1, 3),
            shape=parse_forest_shape(document["forest"])
            if is_forest
            else parse_architecture(document["architecture"]),
            commitment=parse_digest("commitment", document["commitment"]),
            **{
                name: parse_integer(name, count, 0, 2**32 - 1)
                for name, count in dict(document["score"]).items()
            },
        )
    except (KeyError, TypeError, ValueError) as error:
        raise VerificationError(f"the statement is malformed: {error!r}") from error
