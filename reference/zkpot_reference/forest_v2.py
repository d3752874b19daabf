"""The sumchecks of a forest's proof of version 2 (section 4)."""

import math

from .expression import Expression, evaluate_polynomial
from .forest_forms import list_leaf_forms, list_slot_forms
from .forest_layout import CODE_BIT_COUNT, MASK_BIT_COUNT
from .forest_sumcheck import ForestSumcheck, evaluate_partial_eq, evaluate_predicate
from .inputs import Statement
from .multilinear import build_eq_table, evaluate_eq, evaluate_extension
from .schema import FEATURE_OFFSET


class ForestSumcheckV2(ForestSumcheck):
    """Each `reduce_` method is one step of section 4."""

    def count_proof_elements(self) -> int:
        layout = self.layout
        return (
            len(layout.row_indexes)
            + layout.variable_count
            + 2 * (layout.column_variable_count + layout.sample_variable_count)
            + 3 * (self.depth + layout.feature_variable_count + layout.tree_variable_count)
            + layout.leaf_variable_count
            + layout.slot_variable_count
            + 104
        )

    def obtain_label_sum(self, sample_point: list[int]) -> int:
        return evaluate_extension(self.benchmark.labels, sample_point)

    def reduce_statement(self, statement: Statement) -> tuple[list[int], Expression]:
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
            return inputs[0] * evaluate_predicate(inputs[1:], r_x, r_f)

        self.claim = code_claim
        phi, slot_variable_count = len(r_f), self.layout.slot_variable_count
        z_s = self.run_rounds(slot_variable_count + len(r_t), phi + 12)
        inputs, result = self.check_polynomial(evaluate_slot, phi + 13, phi + 11)
        factor = histogram * evaluate_eq(r_t, z_s[slot_variable_count:])
        self.recorded.append(self.claim - result * factor)
        return z_s, inputs
