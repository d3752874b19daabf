"""The steps that a forest's proofs of versions 2 and 3 share (sections 4 and 5)."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable

from .expression import Expression, evaluate_polynomial
from .forest_forms import Form, TableEq, list_margin_terms
from .forest_layout import BLOCK_BIT_COUNT, MASK_BIT_COUNT, VALUE_OFFSET, ForestLayout
from .group import ORDER
from .inputs import Benchmark, Statement
from .multilinear import build_eq_table, evaluate_eq
from .sumcheck import RANGE_DEGREE, Sumcheck, evaluate_range_polynomial
from .transcript import Transcript

MARGIN_VARIABLE_COUNT = 4
PREDICTION_DIGIT = 14


def evaluate_partial_eq(left: list[int], right: list[int], count: int) -> int:
    """Returns `E(left, right, count)`."""
    pairs = zip(build_eq_table(left)[:count], build_eq_table(right), strict=False)
    return sum(a * b for a, b in pairs) % ORDER


def evaluate_less(b: list[int], a: list[int]) -> int:
    """Returns `less(b, a)` (section 3)."""
    return sum(b[k] * (1 - a[k]) * evaluate_eq(b[k + 1 :], a[k + 1 :]) for k in range(len(b)))


def evaluate_predicate(inputs: list[int], code_point: list[int], feature_point: list[int]) -> int:
    """Returns a slot check's polynomial (sections 4.6 and 5.7) on the inputs from `mask'` on."""
    mask, lower, missing, *bits = inputs
    block, feature = bits[:BLOCK_BIT_COUNT], bits[BLOCK_BIT_COUNT:]
    accept = (
        mask * evaluate_eq(block, code_point[MASK_BIT_COUNT:])
        + lower * evaluate_less(block, code_point[MASK_BIT_COUNT:])
        + missing * math.prod(code_point)
    )
    return evaluate_eq(feature, feature_point) * accept


class ForestSumcheck(Sumcheck, ABC):
    def __init__(self, transcript: Transcript, benchmark: Benchmark, layout: ForestLayout) -> None:
        super().__init__(transcript)
        self.benchmark = benchmark
        self.layout = layout
        self.depth = layout.shape.depth

    @abstractmethod
    def count_proof_elements(self) -> int: ...

    @abstractmethod
    def reduce_statement(self, statement: Statement) -> tuple[list[int], Expression]:
        """Returns `r` and `d`, the claimed extension of the table at `r`."""

    @abstractmethod
    def obtain_label_sum(self, sample_point: list[int]) -> int:
        """Returns `ysum`, the extension of the labels at `sample_point`."""

    def check_polynomial(
        self, evaluate: Callable[[list[int]], int], input_count: int, degree: int
    ) -> tuple[list[Expression], Expression]:
        """Runs a check of `evaluate`, and returns its inputs and its result."""
        values = self.read_hidden_message(2 * input_count + degree + 1)
        inputs, masks = values[:input_count], values[input_count : 2 * input_count]
        coefficients = values[2 * input_count :]
        theta = self.transcript.draw_challenge()
        masked = self.read_masked_values(inputs, masks, theta)
        self.recorded.append(evaluate_polynomial(coefficients, theta) - evaluate(masked))
        return inputs, coefficients[0]

    def reduce_digits(
        self,
        statement: Statement,
        tau: list[int],
        total: Expression,
        inputs: list[Expression],
        forms: list[Form],
    ) -> tuple[list[int], Expression]:
        """Follows section 4.7, and returns `r` and `d`."""
        layout, row_count = self.layout, len(self.benchmark.rows)
        sigma = self.transcript.draw_point(layout.variable_count)
        beta = self.transcript.draw_challenge()
        row_eq = build_eq_table(tau)[:row_count]
        claims = [
            Expression(),
            total + VALUE_OFFSET * sum(row_eq),
            Expression(),
            Expression(statement.false_positives),
            Expression(statement.true_positives),
            *(value - form.constant for value, form in zip(inputs, forms, strict=True)),
        ]
        self.claim = evaluate_polynomial(claims, beta)
        point = self.run_rounds(layout.variable_count, RANGE_DEGREE + 1)
        (digit,), result = self.check_polynomial(
            lambda masked: evaluate_range_polynomial(masked[0]), 1, RANGE_DEGREE
        )

        table_eq = TableEq(layout, point)
        coefficient = table_eq.evaluate_terms(list_margin_terms(layout, row_eq, beta))
        coefficient += self.evaluate_label_term(point, beta)
        for k, form in enumerate(forms):
            coefficient += pow(beta, 5 + k, ORDER) * table_eq.evaluate_terms(form.terms)
        self.recorded.append(self.claim - result * evaluate_eq(sigma, point) - digit * coefficient)
        return point, digit

    def evaluate_label_term(self, point: list[int], beta: int) -> int:
        """Returns the term of `Lambda~(point)` with the labels (section 5.8)."""
        end = MARGIN_VARIABLE_COUNT + self.layout.sample_variable_count
        sample_point = point[MARGIN_VARIABLE_COUNT:end]  # r_y
        label_sum = self.obtain_label_sum(sample_point)
        row_total = sum(build_eq_table(sample_point)[: len(self.benchmark.rows)])
        return (
            build_eq_table(point[:MARGIN_VARIABLE_COUNT])[PREDICTION_DIGIT]
            * math.prod(1 - coordinate for coordinate in point[end:-1])
            * point[-1]
            * (beta**3 * (row_total - label_sum) + beta**4 * label_sum)
        )
