"""The public inputs: the benchmark file and the statement (section 2)."""

import hashlib
import json
import math
import struct
from dataclasses import dataclass
from typing import Any

from .errors import VerificationError, check_equal, check_range

DIGEST_LENGTH = 32
NETWORK_FAMILY = 0


@dataclass(frozen=True)
class Benchmark:
    schema_digest: bytes
    digest: bytes
    feature_count: int
    rows: list[tuple[int, ...]]
    labels: bytes


@dataclass(frozen=True)
class Statement:
    chain_id: bytes
    round: int
    bank_id: int
    bank_key: bytes
    proof_version: int
    feature_count: int
    hidden_widths: tuple[int, ...]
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
        return self.feature_count if self.proof_version == 2 and self.feature_count <= 64 else 0

    def encode_architecture(self) -> bytes:
        widths = self.hidden_widths
        return struct.pack(f"<HI{len(widths)}H", self.feature_count, len(widths), *widths)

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


class Reader:
    """A cursor over a byte string."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        check_range("field length", length, 0, len(self.data) - self.offset)
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def read_u32(self) -> int:
        return int.from_bytes(self.read_bytes(4), "little")


def read_name(reader: Reader) -> str:
    length = reader.read_u32()
    check_range("name length", length, 1, 256)
    try:
        return reader.read_bytes(length).decode()
    except UnicodeDecodeError as error:
        raise VerificationError(f"a name is not UTF-8: {error}") from error


def read_schema(reader: Reader) -> tuple[int, bytes]:
    """Returns the feature count and the schema digest."""
    start = reader.offset
    feature_count = reader.read_u32()
    check_range("feature count", feature_count, 1, 128)
    names = set()
    for _ in range(feature_count):
        names.add(read_name(reader))
        centre, step = struct.unpack("<dd", reader.read_bytes(16))
        if not (math.isfinite(centre) and 0 <= step < math.inf):
            raise VerificationError(f"centre {centre} or step {step} is invalid")
    names.add(read_name(reader))
    check_equal("distinct name count", len(names), feature_count + 1)
    encoding = reader.data[start : reader.offset]
    return feature_count, hashlib.sha256(b"zkpot/schema/v1" + encoding).digest()


def decode_benchmark(contents: bytes) -> Benchmark:
    body, checksum = contents[:-DIGEST_LENGTH], contents[-DIGEST_LENGTH:]
    reader = Reader(body)
    check_equal("magic", reader.read_bytes(8), b"ZKPOTBEN")
    check_equal("version", reader.read_u32(), 1)
    check_equal("checksum", checksum.hex(), hashlib.sha256(body).hexdigest())
    feature_count, schema_digest = read_schema(reader)
    salt = reader.read_bytes(DIGEST_LENGTH)
    features = reader.read_bytes(2 * reader.read_u32())
    labels = reader.read_bytes(reader.read_u32())
    check_equal("trailing byte count", len(body) - reader.offset, 0)

    row_count = len(labels)
    check_range("row count", row_count, 1, 2**20)
    check_equal("feature value count", len(features) // 2, row_count * feature_count)
    check_range("largest label", max(labels), 0, 1)
    rows = list(struct.iter_unpack(f"<{feature_count}h", features))
    check_range("largest feature magnitude", max(abs(x) for row in rows for x in row), 0, 8191)

    header = b"zkpot/benchmark/v1" + schema_digest + salt + struct.pack("<I", row_count)
    digest = hashlib.sha256(header + features + labels).digest()
    return Benchmark(schema_digest, digest, feature_count, rows, labels)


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
            feature_count=parse_integer("feature_count", architecture["feature_count"], 1, 128),
            hidden_widths=tuple(parse_integer("hidden width", width, 1, 128) for width in widths),
            commitment=parse_digest("commitment", document["commitment"]),
            **{
                name: parse_integer(name, count, 0, 2**32 - 1)
                for name, count in dict(document["score"]).items()
            },
        )
    except (KeyError, TypeError, ValueError) as error:
        raise VerificationError(f"the statement is malformed: {error!r}") from error
