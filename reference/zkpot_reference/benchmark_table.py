"""The benchmark tables of version 3, computed from the rows (section 5.1)."""

from dataclasses import dataclass

from .group import IDENTITY, Point, combine_points, derive_generator
from .inputs import Benchmark
from .layout import compute_ceil_log2, divide_ceil
from .schema import FEATURE_OFFSET
from .shapes import InputOptions

BLOCK_LENGTH = 64
CODE_DIGIT_BITS = [range(3), range(3, 6), range(6, 9), range(9, 12), range(12, 14)]
SERIES_PER_FEATURE = 32
CODE_LABEL_SERIES = 31
INPUT_LABEL_SERIES = 0


class BenchmarkTable:
    """`series[s][i]` is `series(s, i)`. `extra` is the table's constant in the formula for `cT`."""

    def __init__(self, benchmark: Benchmark, tag: int, series: list[list[int]], extra: int) -> None:
        self.header = b"zkpot/table/v1" + benchmark.digest + bytes([tag])
        self.series = series
        sample_bits = compute_ceil_log2(len(benchmark.rows))
        series_bits = compute_ceil_log2(len(series))
        self.column_variable_count = max(  # cT
            min(max(sample_bits // 2 + extra, 12), 16),
            divide_ceil(sample_bits + series_bits, 2),
            series_bits,
        )
        self.stride_variable_count = max(sample_bits - self.column_variable_count, 0)  # bT

    def compute_points(self) -> list[Point]:
        """Returns `Table[row]` for each row of the encoding. All later rows are the identity."""
        stride = 2**self.stride_variable_count
        points = [
            combine_points(
                (value, derive_generator(b"G", column))
                for column, value in enumerate(values[m::stride])
                if value != 0
            )
            for values in self.series
            for m in range(stride)
        ]
        return points + [IDENTITY] * (-len(points) % BLOCK_LENGTH)

    def encode(self) -> bytes:
        return self.header + b"".join(self.compute_points())


@dataclass(frozen=True)
class SeriesCombination:
    """`sum_s sum_i weights[s] eq(point, i) series(s, i)`."""

    point: list[int]  # P1 or P2
    weights: dict[int, int]  # W1 or W2


@dataclass(frozen=True)
class BenchmarkClaims:
    """The claim that the two `combinations` add up to `stated` (section 8.6)."""

    stated: int
    combinations: tuple[SeriesCombination, SeriesCombination]


def build_input_table(
    benchmark: Benchmark, options: InputOptions, input_columns: list[list[int]]
) -> BenchmarkTable:
    """Returns the table `inputs-0` to `inputs-7` that `options` selects."""
    series = [list(benchmark.labels), *input_columns]
    return BenchmarkTable(benchmark, 1 + options.get_bits(), series, extra=6)


def get_indicator_series(feature: int, digit_index: int, digit_value: int) -> int:
    """Returns the index of the series `[digit digit_index of code(i, feature) is digit_value]`."""
    return SERIES_PER_FEATURE * feature + 7 * digit_index + digit_value - 1


def build_code_table(benchmark: Benchmark) -> BenchmarkTable:
    """Returns the table `codes`."""
    series_count = SERIES_PER_FEATURE * len(benchmark.schema.columns)
    series = [[0] * len(benchmark.rows) for _ in range(series_count)]
    series[CODE_LABEL_SERIES] = list(benchmark.labels)
    for i, row in enumerate(benchmark.rows):
        for feature, cell in enumerate(row):
            for digit_index, bits in enumerate(CODE_DIGIT_BITS):
                if digit_value := ((cell + FEATURE_OFFSET) >> bits.start) % 2 ** len(bits):
                    series[get_indicator_series(feature, digit_index, digit_value)][i] = 1
    return BenchmarkTable(benchmark, 0, series, extra=7)
