"""The sumchecks of a forest's proof of version 3 (section 5)."""

import math
from dataclasses import dataclass

from .benchmark_table import (
    CODE_DIGIT_BITS,
    CODE_LABEL_SERIES,
    BenchmarkClaims,
    SeriesCombination,
    get_indicator_series,
)
from .errors import VerificationError
from .expression import Expression, evaluate_polynomial
from .forest_forms import Form, build_value_form, combine_arrays, list_predicate_forms
from .forest_layout import CODE_BIT_COUNT, MASK_BIT_COUNT
from .forest_sumcheck import ForestSumcheck, evaluate_partial_eq, evaluate_predicate
from .group import ORDER, invert_scalar
from .inputs import Statement
from .layout import compute_ceil_log2, divide_ceil
from .multilinear import build_eq_table, evaluate_eq, evaluate_extension


@dataclass(frozen=True)
class Level:
    challenge: int  # Y_d
    point: list[int]  # a_d


@dataclass(frozen=True)
class Indicators:
    """The values of section 5.4 that the opening needs."""

    code_point: list[int]  # r_x
    feature_point: list[int]  # u_f
    sample_point: list[int]  # u_i
    digits: list[int]  # digit_k


class ForestSumcheckV3(ForestSumcheck):
    """Each `reduce_` method is one step of section 5. `reduce_statement` sets these attributes."""

    indicators: Indicators
    label_point: list[int]  # r_y
    label_sum: int  # ysum

    def list_widths(self) -> list[int]:
        phi = self.layout.feature_variable_count
        count = divide_ceil(phi, 3)
        return [6, 4, 4, *((phi + k) // count for k in reversed(range(count)))]

    def count_proof_elements(self) -> int:
        layout = self.layout
        return (
            len(layout.row_indexes)
            + layout.variable_count
            + 2 * (layout.column_variable_count + layout.sample_variable_count)
            + (len(self.list_widths()) + 3) * self.depth
            + 4 * layout.feature_variable_count
            + 2 * layout.tree_variable_count
            + layout.leaf_variable_count
            + layout.slot_variable_count
            + compute_ceil_log2(self.depth)
            + 130
        )

    def obtain_label_sum(self, sample_point: list[int]) -> int:
        self.label_point, self.label_sum = sample_point, self.transcript.read_scalar()
        return self.label_sum

    def reduce_statement(self, statement: Statement) -> tuple[list[int], Expression]:
        tau = self.transcript.draw_point(self.layout.sample_variable_count)
        (total,) = self.read_hidden_message(1)
        self.claim = total
        levels = [self.reduce_level() for _ in range(self.depth)][::-1]
        level_claim = self.claim

        row_sum, r_i, row_factors = self.reduce_samples(tau)
        histogram, r_x, r_f = self.reduce_codes(levels, r_i, row_factors)
        self.indicators = self.reduce_indicators(histogram, r_x, r_f, r_i)

        z_l, (value, *leaf_factors) = self.reduce_leaves(level_claim, row_sum)
        inputs, forms = self.reduce_predicates(levels, z_l, leaf_factors)
        forms = [build_value_form(self.layout, z_l), *forms]
        return self.reduce_digits(statement, tau, total, [value, *inputs], forms)

    def reduce_level(self) -> Level:
        constant, norms = Expression(), []
        for index, width in enumerate(self.list_widths()):
            p = self.read_hidden_message(2 ** (width + 1) - 1)
            x = self.transcript.draw_challenge()
            difference = self.claim - p[2**width - 1]
            if index == 0:
                constant = difference
            else:
                self.recorded.append(difference)
            self.claim = evaluate_polynomial(p, x)
            norms += [1 + pow(x, 2**k, ORDER) for k in range(width)]

        m = self.read_hidden_message(3)
        y = self.transcript.draw_challenge()
        nu = math.prod(norms) % ORDER
        if nu == 0:
            raise VerificationError("the product of a level's norms is 0")
        self.recorded += [self.claim - m[2] * nu**2, constant - m[0]]
        self.claim = evaluate_polynomial(m, y)
        return Level(y, [1 - invert_scalar(norm) for norm in norms])

    def reduce_samples(self, tau: list[int]) -> tuple[int, list[int], list[int]]:
        """Returns `row_sum`, `r_i` and each `F'_d`."""
        row_sum = self.transcript.read_scalar()
        self.claim = Expression(row_sum)
        r_i = self.run_rounds(len(tau), self.depth + 1)
        factors = [self.transcript.read_scalar() for _ in range(self.depth)]
        row_eq = evaluate_partial_eq(tau, r_i, len(self.benchmark.rows))
        self.recorded.append(self.claim - row_eq * math.prod(factors))
        return row_sum, r_i, factors

    def reduce_codes(
        self, levels: list[Level], r_i: list[int], row_factors: list[int]
    ) -> tuple[int, list[int], list[int]]:
        """Returns `histogram`, `r_x` and `r_f`."""
        powers = self.draw_level_weights()  # gamma^(d+1)
        row_total = sum(build_eq_table(r_i)[: len(self.benchmark.rows)])
        pairs = zip(powers, row_factors, strict=True)
        self.claim = Expression(sum(power * (factor - row_total) for power, factor in pairs))
        r_x = self.run_rounds(CODE_BIT_COUNT, 2)
        r_f = self.run_rounds(self.layout.feature_variable_count, 2)
        histogram = self.transcript.read_scalar()
        weight = sum(
            power * level.challenge * evaluate_eq(level.point, r_x + r_f)
            for power, level in zip(powers, levels, strict=True)
        )
        self.recorded.append(self.claim - histogram * weight)
        return histogram, r_x, r_f

    def reduce_indicators(
        self, histogram: int, r_x: list[int], r_f: list[int], r_i: list[int]
    ) -> Indicators:
        self.claim = Expression(histogram)
        u_f, u_i = self.run_rounds(len(r_f), 6), self.run_rounds(len(r_i), 6)
        digits = [self.transcript.read_scalar() for _ in CODE_DIGIT_BITS]
        self.recorded.append(
            self.claim
            - evaluate_partial_eq(r_f, u_f, self.layout.shape.feature_count)
            * evaluate_partial_eq(r_i, u_i, len(self.benchmark.rows))
            * math.prod(digits)
        )
        return Indicators(r_x, u_f, u_i, digits)

    def reduce_leaves(
        self, level_claim: Expression, row_sum: int
    ) -> tuple[list[int], list[Expression]]:
        """Returns `z_l` and the check's inputs."""
        layout, degree = self.layout, self.depth + 1
        self.claim = level_claim
        z_l = self.run_rounds(layout.leaf_variable_count + layout.tree_variable_count, degree)
        inputs, result = self.check_polynomial(math.prod, degree, degree)
        self.recorded.append(self.claim - result * row_sum)
        return z_l, inputs

    def reduce_predicates(
        self, levels: list[Level], z_l: list[int], leaf_factors: list[Expression]
    ) -> tuple[list[Expression], list[Form]]:
        """Follows 5.6 and 5.7. Returns the values of 5.8 after `value'`, and their forms."""
        layout, phi = self.layout, self.layout.feature_variable_count
        powers = self.draw_level_weights()  # delta^(d+1)
        (constant_sum,) = self.read_hidden_message(1)
        pairs = zip(leaf_factors, powers, strict=True)
        self.claim = sum((factor * power for factor, power in pairs), constant_sum * -1)
        p_x, p_f = self.run_rounds(CODE_BIT_COUNT, 2), self.run_rounds(phi, 2)
        p_d = self.run_rounds(compute_ceil_log2(self.depth), 2)

        def evaluate_slot(inputs: list[int]) -> int:
            return inputs[0] * inputs[1] * evaluate_predicate(inputs[2:], p_x, p_f)

        leaf_bits, slot_bits = layout.leaf_variable_count, layout.slot_variable_count
        z_s = self.run_rounds(slot_bits + layout.tree_variable_count, phi + 13)
        inputs, result = self.check_polynomial(evaluate_slot, phi + 14, phi + 12)
        level_weights = (
            power * level.challenge * evaluate_eq([1 - a for a in level.point], p_x + p_f)
            for power, level in zip(powers, levels, strict=True)
        )
        scale = evaluate_extension(level_weights, p_d)
        tree_eq = evaluate_eq(z_l[leaf_bits:], z_s[slot_bits:])
        self.recorded.append(self.claim - result * (scale * tree_eq))

        slot_eq = build_eq_table(z_s[:slot_bits])
        path_eq = build_eq_table(z_l[:leaf_bits] + z_s[slot_bits:])
        return [constant_sum, *inputs], [
            Form(combine_arrays(layout, layout.constants, powers, build_eq_table(z_l))),
            Form(combine_arrays(layout, layout.paths, slot_eq, path_eq), -1),
            Form(combine_arrays(layout, layout.levels, build_eq_table(p_d), build_eq_table(z_s))),
            *list_predicate_forms(layout, p_x[:MASK_BIT_COUNT], z_s),
        ]

    def draw_level_weights(self) -> list[int]:
        """Draws a challenge, and returns its powers with the exponents 1 to `D`."""
        challenge = self.transcript.draw_challenge()
        return [pow(challenge, d + 1, ORDER) for d in range(self.depth)]

    def build_claims(self, kappa: int) -> BenchmarkClaims:
        """Returns the benchmark claims of section 5.9."""
        indicators = self.indicators
        feature_eq = build_eq_table(indicators.feature_point)
        stated, weights = kappa**6 * self.label_sum, {}
        for k, (bits, digit) in enumerate(zip(CODE_DIGIT_BITS, indicators.digits, strict=True)):
            power = pow(kappa, k + 1, ORDER)
            zero_eq, *value_eq = build_eq_table([indicators.code_point[bit] for bit in bits])
            stated += power * (digit - zero_eq)
            for feature, factor in enumerate(feature_eq):
                for v, eq in enumerate(value_eq, start=1):
                    weights[get_indicator_series(feature, k, v)] = factor * power * (eq - zero_eq)
        return BenchmarkClaims(
            stated,
            (
                SeriesCombination(indicators.sample_point, weights),
                SeriesCombination(self.label_point, {CODE_LABEL_SERIES: kappa**6}),
            ),
        )
