"""The public inputs: the benchmark file and the statement (section 2)."""

import hashlib
import json
import struct
from dataclasses import dataclass
from typing import Any

from .errors import VerificationError, check_equal, check_range
from .reader import Reader
from .schema import FEATURE_OFFSET, Schema, read_schema

DIGEST_LENGTH = 32
NETWORK_FAMILY = 0


@dataclass(frozen=True)
class Benchmark:
    schema: Schema
    digest: bytes
    rows: list[tuple[int, ...]]
    fractions: list[tuple[int, ...]]
    labels: bytes


@dataclass(frozen=True)
class InputOptions:
    has_missing_flags: bool = False
    has_logarithms: bool = False
    is_wide: bool = False


@dataclass(frozen=True)
class Statement:
    chain_id: bytes
    round: int
    bank_id: int
    bank_key: bytes
    proof_version: int
    feature_count: int
    hidden_widths: tuple[int, ...]
    input_options: InputOptions
    commitment: bytes
    true_positives: int
    true_negatives: int
    false_positives: int
    false_negatives: int

    def get_hint_length(self) -> int:
        """Returns `2^h` (section 2.3)."""
        return {1: 128, 2: 64}[self.proof_version]

    def count_feature_sums(self) -> int:
        """Returns `F'` (section 2.3)."""
        is_sent = not self.is_format_1() or (self.proof_version == 2 and self.feature_count <= 64)
        return self.feature_count if is_sent else 0

    def is_format_1(self) -> bool:
        return self.feature_count <= 128 and self.input_options == InputOptions()

    def encode_architecture(self) -> bytes:
        widths, options = self.hidden_widths, self.input_options
        bits = options.has_missing_flags + 2 * options.has_logarithms + 4 * options.is_wide
        inputs = self.feature_count + 8192 * bits
        return struct.pack(f"<HI{len(widths)}H", inputs, len(widths), *widths)

    def encode(self) -> bytes:
        return (
            self.chain_id
            + struct.pack("<QI", self.round, self.bank_id)
            + self.bank_key
            + (bytes([self.proof_version, NETWORK_FAMILY]) if self.proof_version > 1 else b"")
            + self.encode_architecture()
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
    return Benchmark(schema, digest, rows, fraction_rows, labels)


def parse_integer(name: str, value: Any, minimum: int, maximum: int) -> int:
    check_equal(f"type of {name}", type(value), int)
    check_range(name, value, minimum, maximum)
    return int(value)


def parse_digest(name: str, value: Any) -> bytes:
    digest = bytes.fromhex(value)
    check_equal(f"length of {name}", len(digest), DIGEST_LENGTH)
    return digest


def parse_statement(contents: bytes) -> Statement:
    """Parses the JSON form of section 10 and checks the limits of section 2.2."""
    try:
        document = json.loads(contents)
        context, architecture = document["context"], document["architecture"]
        widths = architecture["hidden_widths"]
        check_range("hidden layer count", len(widths), 0, 3)
        return Statement(
            chain_id=parse_digest("chain_id", context["chain_id"]),
            round=parse_integer("round", context["round"], 0, 2**64 - 1),
            bank_id=parse_integer("bank_id", context["bank_id"], 0, 2**32 - 1),
            bank_key=parse_digest("bank_key", context["bank_key"]),
            proof_version=parse_integer("proof_version", context.get("proof_version", 1), 1, 2),
            feature_count=parse_integer("feature_count", architecture["feature_count"], 1, 4096),
            hidden_widths=tuple(parse_integer("hidden width", width, 1, 128) for width in widths),
            input_options=InputOptions(**architecture.get("input_options", {})),
            commitment=parse_digest("commitment", document["commitment"]),
            **{
                name: parse_integer(name, count, 0, 2**32 - 1)
                for name, count in dict(document["score"]).items()
            },
        )
    except (KeyError, TypeError, ValueError) as error:
        raise VerificationError(f"the statement is malformed: {error!r}") from error
