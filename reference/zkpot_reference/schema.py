"""The feature schema (section 2.1)."""

import hashlib
import itertools
import math
from dataclasses import dataclass

from .errors import VerificationError, check_equal, check_range
from .reader import Reader

FEATURE_OFFSET = 8191
MISSING_CODE = 16383
OTHER_CATEGORY_CODE = 511
LINEAR, NUMERIC, CATEGORICAL = range(3)


@dataclass(frozen=True)
class Column:
    centre: float
    step: float
    kind: int
    knots: tuple[tuple[float, int], ...] = ()
    has_fractions: bool = False
    category_count: int = 0

    def is_valid_code(self, code: int) -> bool:
        if self.kind == CATEGORICAL:
            return 0 <= code < self.category_count or code in (OTHER_CATEGORY_CODE, MISSING_CODE)
        return 0 <= code <= (MISSING_CODE if self.kind == NUMERIC else MISSING_CODE - 1)


@dataclass(frozen=True)
class Schema:
    format_version: int
    columns: list[Column]
    digest: bytes


def read_knots(reader: Reader) -> tuple[tuple[float, int], ...]:
    count = reader.read_u32()
    check_range("knot count", count, 2, 1024)
    knots = tuple((reader.read_f64(), reader.read_integer(2)) for _ in range(count))
    check_equal("first and last knot code", (knots[0][1], knots[-1][1]), (0, MISSING_CODE - 1))
    for (lower, lower_code), (upper, upper_code) in itertools.pairwise(knots):
        if not (-1e60 <= lower < upper <= 1e60 and lower_code + 2 <= upper_code):
            raise VerificationError(f"the knots at {lower} and {upper} are invalid")
    return knots


def read_column(reader: Reader, format_version: int) -> Column:
    centre, step = reader.read_f64(), reader.read_f64()
    if not (math.isfinite(centre) and 0 <= step < math.inf):
        raise VerificationError(f"centre {centre} or step {step} is invalid")
    kind = LINEAR if format_version == 1 else reader.read_integer(1)
    check_range("column kind", kind, LINEAR, CATEGORICAL)
    if kind == NUMERIC:
        knots, has_fractions = read_knots(reader), reader.read_integer(1)
        check_range("has_fractions", has_fractions, 0, 1)
        return Column(centre, step, kind, knots, bool(has_fractions))
    category_count = reader.read_u32() if kind == CATEGORICAL else 0
    check_range("category count", category_count, 0, 511)
    categories = {reader.read_name() for _ in range(category_count)}
    check_equal("distinct category count", len(categories), category_count)
    return Column(centre, step, kind, category_count=category_count)


def read_schema(reader: Reader, format_version: int) -> Schema:
    start = reader.offset
    if format_version == 2:
        check_equal("marker of format 2", reader.read_u32(), 0)
    feature_count = reader.read_u32()
    check_range("feature count", feature_count, 1, 1024)
    names, columns = set(), []
    for _ in range(feature_count):
        names.add(reader.read_name())
        columns.append(read_column(reader, format_version))
    names.add(reader.read_name())
    check_equal("distinct name count", len(names), feature_count + 1)
    fits_format_1 = feature_count <= 128 and all(column.kind == LINEAR for column in columns)
    check_equal("format version", format_version, 1 if fits_format_1 else 2)
    digest = hashlib.sha256(b"zkpot/schema/v1" + reader.data[start : reader.offset]).digest()
    return Schema(format_version, columns, digest)
