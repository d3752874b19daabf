"""Reduces the constraints to linear equations in the hidden messages (section 8.2)."""

from dataclasses import dataclass

from .constraints import Constraints
from .errors import check_equal
from .expression import Expression, evaluate_polynomial
from .group import Point
from .inputs import Benchmark, Statement
from .layout import LANE_VARIABLE_COUNT, Layout
from .multilinear import evaluate_eq
from .transcript import Transcript

ROUND_COEFFICIENT_COUNT = 6


@dataclass(frozen=True)
class HiddenMessage:
    commitment: Point
    indexes: range


class Sumcheck:
    """The verifier's state. The opening proves that every recorded expression is zero."""

    def __init__(self, transcript: Transcript) -> None:
        self.transcript = transcript
        self.messages: list[HiddenMessage] = []
        self.recorded: list[Expression] = []
        self.point: list[int] = []  # r
        self.claim = Expression()

    def reduce_constraints(
        self,
        benchmark: Benchmark,
        input_columns: list[list[int]],
        statement: Statement,
        layout: Layout,
    ) -> Expression:
        """Runs steps 2 to 12 and returns `d`, the claimed value of `D~(r)`."""
        tau = [self.transcript.draw_challenge() for _ in range(layout.variable_count)]
        sums = [self.transcript.read_scalar() for _ in range(statement.count_feature_sums())]
        constraints = Constraints(
            benchmark, input_columns, layout, tau, self.transcript.draw_challenge()
        )
        for feature, value in enumerate(sums):
            check_equal(f"feature sum {feature}", value, constraints.feature_sums[feature])
        self.claim = Expression(constraints.compute_target(statement))

        self.run_rounds(LANE_VARIABLE_COUNT)
        weights = self.read_hidden_message(len(layout.gates))
        beta = self.transcript.draw_challenge()
        offsets = map(constraints.compute_gate_offset, layout.gates)
        weight_sums = (weight + offset for weight, offset in zip(weights, offsets, strict=True))
        self.claim += evaluate_polynomial(weight_sums, beta) * beta

        self.run_rounds(layout.sample_variable_count)
        *activations, product = self.read_hidden_message(2 * len(layout.gates) + 1)
        gamma = self.transcript.draw_challenge()
        sample_point = self.point[LANE_VARIABLE_COUNT:]
        self.claim += product * evaluate_eq(constraints.sample_tau, sample_point)
        self.claim += evaluate_polynomial(activations, gamma) * gamma

        self.run_rounds(layout.plane_variable_count)
        gates = zip(activations[0::2], activations[1::2], weights, strict=True)
        digit, range_value = self.record_products([f for gate in gates for f in gate], product)
        self.recorded.append(
            self.claim
            - range_value * evaluate_eq(tau, self.point)
            - digit * constraints.evaluate_lambda(self.point, beta, gamma)
        )
        return digit

    def read_hidden_message(self, value_count: int) -> list[Expression]:
        start = self.messages[-1].indexes.stop if self.messages else 0
        indexes = range(start, start + value_count)
        self.messages.append(HiddenMessage(self.transcript.read_point(), indexes))
        return [Expression(0, {index: 1}) for index in indexes]

    def run_rounds(self, round_count: int) -> None:
        for _ in range(round_count):
            g = self.read_hidden_message(ROUND_COEFFICIENT_COUNT)
            self.point.append(self.transcript.draw_challenge())
            self.recorded.append(evaluate_polynomial(g, 0) + evaluate_polynomial(g, 1) - self.claim)
            self.claim = evaluate_polynomial(g, self.point[-1])

    def record_products(
        self, gate_factors: list[Expression], product: Expression
    ) -> tuple[Expression, Expression]:
        """Runs steps 8 to 11 and returns `d` and `range_0`."""
        digit, *values = self.read_hidden_message(len(gate_factors) + 10)
        range_coefficients, gate_coefficients, masks = values[:5], values[5:8], values[8:]
        theta = self.transcript.draw_challenge()

        masked = []
        for factor, mask in zip([digit, *gate_factors], masks, strict=True):
            masked.append(self.transcript.read_scalar())
            self.recorded.append(factor + mask * theta - masked[-1])

        d = masked[0]
        masked_range = d * (d - 1) * (d - 2) * (d - 3)
        self.recorded.append(evaluate_polynomial(range_coefficients, theta) - masked_range)

        masked_gates = zip(masked[1::3], masked[2::3], masked[3::3], strict=True)
        masked_product = sum(s * h * w for s, h, w in masked_gates)
        self.recorded.append(
            evaluate_polynomial([product, *gate_coefficients], theta) - masked_product
        )
        return digit, range_coefficients[0]
