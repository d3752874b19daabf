"""The equality polynomial and related tables (section 1)."""

from collections.abc import Iterable, Sequence

from .group import ORDER


def evaluate_eq(left: Sequence[int], right: Sequence[int]) -> int:
    product = 1
    for a, b in zip(left, right, strict=True):
        product = product * (a * b + (1 - a) * (1 - b)) % ORDER
    return product


def expand_tensor(factors: Iterable[tuple[int, int]]) -> list[int]:
    """Entry `index` is the product over `k` of `factors[k][bit k of index]`."""
    table = [1]
    for pair in factors:
        table = [entry * factor % ORDER for factor in pair for entry in table]
    return table


def build_eq_table(point: Sequence[int]) -> list[int]:
    """Entry `index` is `eq(point, index)`."""
    return expand_tensor((1 - coordinate, coordinate) for coordinate in point)


def evaluate_extension(values: Iterable[int], point: Sequence[int]) -> int:
    """Returns the multilinear extension at `point` of `values`, padded with zeros."""
    return sum(value * eq for value, eq in zip(values, build_eq_table(point), strict=False)) % ORDER
