"""The affine functions of a forest's digit table (sections 4.7 and 5.8), entry by entry."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from .forest_layout import VALUE_DIGIT_COUNT, VALUE_OFFSET, ForestLayout
from .group import ORDER
from .multilinear import build_eq_table

Terms = Iterator[tuple[int, int]]
"""Pairs of a table entry and its coefficient."""


@dataclass(frozen=True)
class Form:
    terms: Terms
    constant: int = 0


def combine_arrays(
    layout: ForestLayout, arrays: list[range], factors: Iterable[int], weights: list[int]
) -> Terms:
    """Yields the terms of `sum_a factors[a] sum_k weights[k] arrays[a][k]`."""
    for array, factor in zip(arrays, factors, strict=True):
        for address, weight in zip(array, weights, strict=True):
            yield layout.get_model_entry(address), factor * weight


def build_value_form(layout: ForestLayout, z: list[int]) -> Form:
    """Returns the extension of `value` at `z`."""
    digit_values = [4**digit for digit in range(VALUE_DIGIT_COUNT)]
    terms = combine_arrays(layout, layout.values, digit_values, build_eq_table(z))
    return Form(terms, -VALUE_OFFSET)


def list_predicate_forms(layout: ForestLayout, mask_point: list[int], z: list[int]) -> list[Form]:
    """Returns the extensions at `z` that `mask'` and all later inputs of a slot check should be."""
    eq = build_eq_table(z)
    return [
        Form(combine_arrays(layout, layout.masks, build_eq_table(mask_point), eq)),
        *(Form(combine_arrays(layout, [array], [1], eq)) for array in layout.predicates),
    ]


def list_leaf_forms(layout: ForestLayout, level_points: list[int], z: list[int]) -> list[Form]:
    """Returns the extensions of `value` and of each `G_d` at `z`. `level_points[d]` is `X_d`."""
    eq, slot_count = build_eq_table(z), layout.shape.slot_count
    forms = [build_value_form(layout, z)]
    for constants, x in zip(layout.constants, level_points, strict=True):
        powers = [pow(x, slot_count - k, ORDER) for k in range(slot_count + 1)]
        terms = combine_arrays(layout, [constants, *layout.paths], powers, eq)
        forms.append(Form(terms, -sum(powers[1:])))
    return forms


def list_slot_forms(
    layout: ForestLayout, level_points: list[int], gamma: int, mask_point: list[int], z: list[int]
) -> list[Form]:
    """Returns the extensions at `z` that the inputs of section 4.6 should be."""
    eq, slot_count = build_eq_table(z), layout.shape.slot_count

    def list_weight_terms() -> Terms:
        for depth, (levels, x) in enumerate(zip(layout.levels, level_points, strict=True)):
            powers = [pow(x, slot + 1, ORDER) for slot in range(slot_count)]
            weights = [weight * powers[k % slot_count] for k, weight in enumerate(eq)]
            yield from combine_arrays(layout, [levels], [pow(gamma, depth + 1, ORDER)], weights)

    return [Form(list_weight_terms()), *list_predicate_forms(layout, mask_point, z)]


def list_margin_terms(layout: ForestLayout, row_eq: list[int], beta: int) -> Terms:
    """Yields the terms of `Lambda` on the margins, without the labels. `row_eq[i]` is `e(i)`."""
    for row, eq in enumerate(row_eq):
        for digit in range(VALUE_DIGIT_COUNT):
            yield layout.get_margin_entry(row, digit), eq * beta * 4**digit
        yield layout.get_margin_entry(row, 14), 3 * eq * beta**2
        yield layout.get_margin_entry(row, 15), -eq * beta**2


class TableEq:
    """`eq(point, entry)` for every entry of the table."""

    def __init__(self, layout: ForestLayout, point: list[int]) -> None:
        self.column_eq = build_eq_table(point[: layout.column_variable_count])
        self.row_eq = build_eq_table(point[layout.column_variable_count :])

    def evaluate_terms(self, terms: Terms) -> int:
        """Returns the extension, at the point, of the table of coefficients."""
        row_sums = [0] * len(self.row_eq)
        for entry, coefficient in terms:
            row, column = divmod(entry, len(self.column_eq))
            row_sums[row] += coefficient * self.column_eq[column]
        return sum(total * eq for total, eq in zip(row_sums, self.row_eq, strict=True)) % ORDER
