"""A network's inputs `X[i, f]`, computed from the benchmark's cells (section 3.1)."""

import bisect
import math
from fractions import Fraction

from .errors import VerificationError
from .inputs import Benchmark
from .schema import CATEGORICAL, FEATURE_OFFSET, LINEAR, MISSING_CODE, Column
from .shapes import InputOptions

MAX_NARROW_MAGNITUDE = 8191
INPUT_UNIT = 256
WIDE_SCALE = 1024


def clamp_magnitude(value: int, limit: int) -> int:
    return max(-limit, min(limit, value))


def round_and_clamp(value: float, limit: int) -> int:
    """Rounds half away from zero."""
    magnitude = math.floor(Fraction(min(abs(value), limit)) + Fraction(1, 2))
    return -magnitude if value < 0 else magnitude


def decode_value(column: Column, code: int, fraction: int) -> float:
    if column.kind == LINEAR:
        return column.centre + column.step * (code - FEATURE_OFFSET)
    index = bisect.bisect_right(column.knots, code, key=lambda knot: knot[1]) - 1
    lower, lower_code = column.knots[index]
    if code == lower_code:
        return lower
    upper, upper_code = column.knots[index + 1]
    position = code - lower_code + fraction / 32768
    return lower + (upper - lower) * (position / (upper_code - lower_code))


def compute_value_input(column: Column, code: int, fraction: int, is_wide: bool) -> int:
    scale = WIDE_SCALE if is_wide else 1
    if column.kind == LINEAR:
        return scale * (code - FEATURE_OFFSET)
    if code == MISSING_CODE or column.step == 0:
        return 0
    value = decode_value(column, code, fraction if is_wide else 0)
    limit = MAX_NARROW_MAGNITUDE * (8192 if is_wide else 1)
    return round_and_clamp((value - column.centre) / column.step * scale, limit)


def compute_logarithm(value: float) -> int:
    mantissa, exponent = math.frexp(min(1 + abs(value), math.nextafter(math.inf, 0)))
    mantissa, logarithm = 2 * mantissa, exponent - 1
    for _ in range(8):
        mantissa, logarithm = mantissa * mantissa, 2 * logarithm
        if mantissa >= 2:
            mantissa, logarithm = mantissa / 2, logarithm + 1
    return -logarithm if value < 0 else logarithm


def compute_logarithm_input(column: Column, code: int) -> int:
    if code == MISSING_CODE:
        return 0
    difference = compute_logarithm(decode_value(column, code, 0)) - compute_logarithm(column.centre)
    return clamp_magnitude(difference, MAX_NARROW_MAGNITUDE)


def list_input_columns(benchmark: Benchmark, options: InputOptions) -> list[list[int]]:
    """Returns the value of each input in each row."""
    if benchmark.schema.format_version == 1 and options != InputOptions():
        raise VerificationError("a schema of format 1 admits no input option")
    scale = WIDE_SCALE if options.is_wide else 1
    fraction_columns = iter(zip(*benchmark.fractions, strict=True))
    values, categories, missing_flags, logarithms = [], [], [], []
    for column, features in zip(
        benchmark.schema.columns, zip(*benchmark.rows, strict=True), strict=True
    ):
        codes = [feature + FEATURE_OFFSET for feature in features]
        flags = [
            [scale * INPUT_UNIT * (code == expected) for code in codes]
            for expected in [*range(column.category_count), MISSING_CODE]
        ]
        if column.kind == CATEGORICAL:
            categories += flags
            continue
        fractions = next(fraction_columns) if column.has_fractions else [0] * len(codes)
        cells = zip(codes, fractions, strict=True)
        values.append([compute_value_input(column, *cell, options.is_wide) for cell in cells])
        if options.has_missing_flags:
            missing_flags += flags
        if options.has_logarithms:
            logarithms.append([scale * compute_logarithm_input(column, code) for code in codes])
    return values + categories + missing_flags + logarithms
