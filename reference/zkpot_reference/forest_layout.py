"""The digit table of a forest (section 2)."""

import itertools

from .layout import compute_ceil_log2, divide_ceil
from .shapes import ForestShape

CODE_BIT_COUNT = 14
MASK_BIT_COUNT = 5
BLOCK_BIT_COUNT = CODE_BIT_COUNT - MASK_BIT_COUNT
VALUE_DIGIT_COUNT = 15
MARGIN_DIGIT_COUNT = 16
VALUE_OFFSET = 2**28


def choose_width(entry_count: int, maximum: int) -> int:
    return min(max(compute_ceil_log2(entry_count) // 2 + 5, 12), maximum)


def allocate_arrays(first_number: int, length: int, counts: list[int]) -> list[list[range]]:
    """Returns `counts[k]` consecutive arrays for each `k`. An array is its range of addresses."""
    arrays = (range(a * length, (a + 1) * length) for a in itertools.count(first_number))
    return [list(itertools.islice(arrays, count)) for count in counts]


class ForestLayout:
    """Everything that follows from the shape and the benchmark's row count.

    `table_variable_count` is `cT` in version 3, and `None` in version 2.
    """

    def __init__(
        self, shape: ForestShape, row_count: int, table_variable_count: int | None
    ) -> None:
        self.shape = shape
        self.feature_variable_count = compute_ceil_log2(shape.feature_count)  # phi
        self.sample_variable_count = max(compute_ceil_log2(row_count), 9)  # n
        self.tree_variable_count = compute_ceil_log2(shape.tree_count)
        self.leaf_variable_count = compute_ceil_log2(shape.leaf_count)
        self.slot_variable_count = compute_ceil_log2(shape.slot_count)

        leaf_array_counts = [shape.slot_count, shape.depth, VALUE_DIGIT_COUNT]
        self.paths, self.constants, self.values = allocate_arrays(
            0, shape.tree_count * shape.leaf_count, leaf_array_counts
        )
        # `predicates` are the arrays Lower, Missing, Block and Feature.
        self.masks, self.predicates, self.levels = allocate_arrays(
            divide_ceil(sum(leaf_array_counts) * shape.leaf_count, shape.slot_count),
            shape.tree_count * shape.slot_count,
            [2**MASK_BIT_COUNT, 2 + BLOCK_BIT_COUNT + self.feature_variable_count, shape.depth],
        )
        model_digit_count = self.levels[-1].stop  # M

        model_width = choose_width(model_digit_count, 18 if shape.is_extended() else 16)  # m
        self.model_row_length = 2**model_width
        self.column_variable_count = max(  # c
            model_width,
            choose_width(MARGIN_DIGIT_COUNT * row_count, 16),
            compute_ceil_log2(shape.depth * (2 * shape.slot_count + 64) + 1536),
        )
        if table_variable_count is not None:
            self.column_variable_count = max(
                self.column_variable_count,
                compute_ceil_log2(288 * shape.depth + 2048),
                table_variable_count,
            )
        self.column_count: int = 2**self.column_variable_count  # C
        self.model_row_count = divide_ceil(model_digit_count, self.model_row_length)  # R
        self.variable_count = 1 + max(  # V
            self.column_variable_count + compute_ceil_log2(self.model_row_count),
            self.sample_variable_count + 4,
        )
        self.first_margin_entry: int = 2 ** (self.variable_count - 1)
        first_margin_row = self.first_margin_entry // self.column_count
        margin_row_count = divide_ceil(MARGIN_DIGIT_COUNT * row_count, self.column_count)  # B
        self.row_indexes = [
            *range(self.model_row_count),
            *range(first_margin_row, first_margin_row + margin_row_count),
        ]

    def get_model_entry(self, address: int) -> int:
        row, column = divmod(address, self.model_row_length)
        return int(row * self.column_count + column)

    def get_margin_entry(self, row: int, digit: int) -> int:
        return self.first_margin_entry + MARGIN_DIGIT_COUNT * row + digit
