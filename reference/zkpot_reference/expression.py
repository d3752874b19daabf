"""Affine functions of the hidden vector `M` (section 8.2)."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field

from .group import ORDER


@dataclass(frozen=True)
class Expression:
    """`constant + sum(coefficient * M[index] for index, coefficient in coefficients.items())`."""

    constant: int = 0
    coefficients: dict[int, int] = field(default_factory=dict)

    def __add__(self, other: Expression | int) -> Expression:
        if isinstance(other, int):
            other = Expression(other)
        coefficients = dict(self.coefficients)
        for index, coefficient in other.coefficients.items():
            coefficients[index] = (coefficients.get(index, 0) + coefficient) % ORDER
        return Expression((self.constant + other.constant) % ORDER, coefficients)

    def __sub__(self, other: Expression | int) -> Expression:
        return self + other * -1

    def __mul__(self, scalar: int) -> Expression:
        return Expression(
            self.constant * scalar % ORDER,
            {index: value * scalar % ORDER for index, value in self.coefficients.items()},
        )


def evaluate_polynomial(coefficients: Iterable[Expression], x: int) -> Expression:
    """Returns the sum of `coefficients[k] * x^k`."""
    terms = (coefficient * pow(x, k, ORDER) for k, coefficient in enumerate(coefficients))
    return sum(terms, Expression())
