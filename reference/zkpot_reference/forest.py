"""Verifies a forest's proof (section 4)."""

import math
from collections.abc import Callable

from .commitment import read_rows
from .errors import check_equal
from .expression import Expression, evaluate_polynomial
from .forest_forms import Form, TableEq, list_leaf_forms, list_margin_terms, list_slot_forms
from .forest_layout import (
    BLOCK_BIT_COUNT,
    CODE_BIT_COUNT,
    MASK_BIT_COUNT,
    VALUE_OFFSET,
    ForestLayout,
)
from .group import ORDER
from .inputs import Benchmark, Statement
from .multilinear import build_eq_table, evaluate_eq
from .opening import verify_opening
from .schema import FEATURE_OFFSET
from .shapes import ForestShape
from .sumcheck import RANGE_DEGREE, Sumcheck, evaluate_range_polynomial
from .transcript import Transcript


def verify_forest(
    benchmark: Benchmark, statement: Statement, shape: ForestShape, proof: bytes
) -> None:
    check_equal("proof version", statement.proof_version, 2)
    check_equal("feature count", shape.feature_count, len(benchmark.schema.columns))
    layout = ForestLayout(shape, len(benchmark.rows))
    check_equal("proof length", len(proof), layout.get_proof_length())

    transcript = Transcript(benchmark, statement, proof)
    rows = read_rows(transcript, benchmark, statement, layout.row_indexes, layout.model_row_count)
    sumcheck = ForestSumcheck(transcript, benchmark, layout)
    point, digit = sumcheck.reduce_statement(statement)
    hint_length = statement.get_hint_length()
    verify_opening(layout.column_variable_count, hint_length, rows, sumcheck, point, digit)


def evaluate_partial_eq(left: list[int], right: list[int], count: int) -> int:
    """Returns `E(left, right, count)`."""
    pairs = zip(build_eq_table(left)[:count], build_eq_table(right), strict=False)
    return sum(a * b for a, b in pairs) % ORDER


def evaluate_less(b: list[int], a: list[int]) -> int:
    """Returns `less(b, a)` (section 3)."""
    return sum(b[k] * (1 - a[k]) * evaluate_eq(b[k + 1 :], a[k + 1 :]) for k in range(len(b)))


class ForestSumcheck(Sumcheck):
    """Each `reduce_` method is one step of section 4."""

    def __init__(self, transcript: Transcript, benchmark: Benchmark, layout: ForestLayout) -> None:
        super().__init__(transcript)
        self.benchmark = benchmark
        self.layout = layout
        self.depth = layout.shape.depth

    def reduce_statement(self, statement: Statement) -> tuple[list[int], Expression]:
        """Returns `r` and `d`, the claimed extension of the table at `r`."""
        layout = self.layout
        tau = self.transcript.draw_point(layout.sample_variable_count)
        total, level_points = self.reduce_levels()
        r_t, r_i, (w, *factors) = self.reduce_samples(tau)

        gamma = self.transcript.draw_challenge()  # Section 4.3.
        self.claim = evaluate_polynomial((factor - 1 for factor in factors), gamma) * gamma
        r_x = self.run_rounds(CODE_BIT_COUNT, 2)
        r_f = self.run_rounds(layout.feature_variable_count, 2)
        code_claim, histogram = self.claim, self.transcript.read_scalar()

        self.reduce_bits(histogram, r_x, r_f, r_i)
        z_l, leaf_inputs = self.reduce_leaves(w, r_t)
        z_s, slot_inputs = self.reduce_slots(code_claim, histogram, r_t, r_x, r_f)
        forms = list_leaf_forms(layout, level_points, z_l)
        forms += list_slot_forms(layout, level_points, gamma, r_x[:MASK_BIT_COUNT], z_s)
        return self.reduce_digits(statement, tau, total, leaf_inputs + slot_inputs, forms)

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

    def reduce_levels(self) -> tuple[Expression, list[int]]:
        """Returns `total` and each `X_d`."""
        slot_count = self.layout.shape.slot_count
        total, level_points = Expression(), [0] * self.depth
        for d in reversed(range(self.depth)):
            p = self.read_hidden_message(2 * slot_count + 1)
            level_points[d] = self.transcript.draw_challenge()
            if d == self.depth - 1:
                total = p[slot_count]
            else:
                self.recorded.append(self.claim - p[slot_count])
            self.claim = evaluate_polynomial(p, level_points[d])
        return total, level_points

    def reduce_samples(self, tau: list[int]) -> tuple[list[int], list[int], list[Expression]]:
        """Returns `r_t`, `r_i` and the inputs `w, F'_0, F'_1, ...`."""
        degree = self.depth + 1
        r_t = self.run_rounds(self.layout.tree_variable_count, degree)
        r_i = self.run_rounds(self.layout.sample_variable_count, degree)
        inputs, result = self.check_polynomial(math.prod, degree, degree)
        row_factor = evaluate_partial_eq(tau, r_i, len(self.benchmark.rows))
        self.recorded.append(self.claim - result * row_factor)
        return r_t, r_i, inputs

    def reduce_bits(self, histogram: int, r_x: list[int], r_f: list[int], r_i: list[int]) -> None:
        rows = self.benchmark.rows
        self.claim = Expression(histogram)
        u_f = self.run_rounds(len(r_f), CODE_BIT_COUNT + 1)
        u_i = self.run_rounds(len(r_i), CODE_BIT_COUNT + 1)
        feature_eq, bits = build_eq_table(u_f), [0] * CODE_BIT_COUNT
        for row, row_eq in zip(rows, build_eq_table(u_i), strict=False):
            cells = [(cell + FEATURE_OFFSET, eq) for cell, eq in zip(row, feature_eq, strict=False)]
            for k in range(CODE_BIT_COUNT):
                bits[k] += row_eq * sum(eq for code, eq in cells if code >> k & 1)
        self.recorded.append(
            self.claim
            - evaluate_partial_eq(r_f, u_f, self.layout.shape.feature_count)
            * evaluate_partial_eq(r_i, u_i, len(rows))
            * evaluate_eq(r_x, bits)
        )

    def reduce_leaves(self, w: Expression, r_t: list[int]) -> tuple[list[int], list[Expression]]:
        """Returns `z_l` and the check's inputs."""
        self.claim = w
        leaf_variable_count = self.layout.leaf_variable_count
        z_l = self.run_rounds(leaf_variable_count + len(r_t), self.depth + 2)
        inputs, result = self.check_polynomial(math.prod, self.depth + 1, self.depth + 1)
        self.recorded.append(self.claim - result * evaluate_eq(r_t, z_l[leaf_variable_count:]))
        return z_l, inputs

    def reduce_slots(
        self, code_claim: Expression, histogram: int, r_t: list[int], r_x: list[int], r_f: list[int]
    ) -> tuple[list[int], list[Expression]]:
        """Returns `z_s` and the check's inputs."""

        def evaluate_slot(inputs: list[int]) -> int:
            weight, mask, lower, missing, *bits = inputs
            block, feature = bits[:BLOCK_BIT_COUNT], bits[BLOCK_BIT_COUNT:]
            accept = (
                mask * evaluate_eq(block, r_x[MASK_BIT_COUNT:])
                + lower * evaluate_less(block, r_x[MASK_BIT_COUNT:])
                + missing * math.prod(r_x)
            )
            return weight * evaluate_eq(feature, r_f) * accept

        self.claim = code_claim
        phi, slot_variable_count = len(r_f), self.layout.slot_variable_count
        z_s = self.run_rounds(slot_variable_count + len(r_t), phi + 12)
        inputs, result = self.check_polynomial(evaluate_slot, phi + 13, phi + 11)
        factor = histogram * evaluate_eq(r_t, z_s[slot_variable_count:])
        self.recorded.append(self.claim - result * factor)
        return z_s, inputs

    def reduce_digits(
        self,
        statement: Statement,
        tau: list[int],
        total: Expression,
        inputs: list[Expression],
        forms: list[Form],
    ) -> tuple[list[int], Expression]:
        """Returns `r` and `d`."""
        layout, labels = self.layout, self.benchmark.labels
        sigma = self.transcript.draw_point(layout.variable_count)
        beta = self.transcript.draw_challenge()
        row_eq = build_eq_table(tau)[: len(labels)]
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
        coefficient = table_eq.evaluate_terms(list_margin_terms(layout, labels, row_eq, beta))
        for k, form in enumerate(forms):
            coefficient += pow(beta, 5 + k, ORDER) * table_eq.evaluate_terms(form.terms)
        self.recorded.append(self.claim - result * evaluate_eq(sigma, point) - digit * coefficient)
        return point, digit
