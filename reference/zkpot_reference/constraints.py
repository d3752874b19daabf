"""The public side of the constraints: `target` (section 7) and `Lambda` (sections 8.2, 8.5)."""

from .group import ORDER
from .inputs import Statement
from .layout import LANE_COUNT, SLOTS_PER_PLANE, Gate, Layout, divide_ceil
from .multilinear import build_eq_table, evaluate_eq


def sum_lanes(lane_eq: list[int], values: list[int], group: int) -> int:
    """Returns `sum_j J(j) values[16 group + j]`, with `values` padded with zeros."""
    lanes = values[LANE_COUNT * group : LANE_COUNT * (group + 1)]
    return sum(eq * value for eq, value in zip(lane_eq, lanes, strict=False)) % ORDER


def list_digit_values(digit_count: int) -> list[int]:
    return [4**digit for digit in range(digit_count)]


class Constraints:
    """The constraints of one statement, combined with the challenges `tau` and `alpha`."""

    def __init__(self, row_count: int, layout: Layout, tau: list[int], alpha: int) -> None:
        self.row_count = row_count
        self.tau = tau
        self.layout = layout
        self.alpha = alpha
        _, self.sample_tau, _ = layout.split_point(tau)
        self.mu = sum(build_eq_table(self.sample_tau)[:row_count]) % ORDER

        self.unit_coefficients: list[list[int]] = []  # u_l(k)
        self.unit_sums: list[int] = []  # usum_l
        exponent = 3
        for layer in layout.layers:
            lane_count = LANE_COUNT * layer.output_group_count
            coefficients = [pow(alpha, exponent + k, ORDER) for k in range(lane_count)]
            self.unit_coefficients.append(coefficients)
            self.unit_sums.append(sum(coefficients[: layer.unit_count]))
            exponent += lane_count

    def compute_target(self, statement: Statement, feature_total: int) -> int:
        """`feature_total` is `sum_f xsum_f`, which version 3 states as `xtotal`."""
        offsets = sum(
            2**layer.bias_bits * unit_sum
            for layer, unit_sum in zip(self.layout.layers, self.unit_sums, strict=True)
        )
        target: int = (
            self.alpha * statement.false_positives
            + self.alpha**2 * statement.true_positives
            + self.mu * offsets
            - self.layout.layers[0].weight_offset * self.unit_sums[0] * feature_total
        )
        return target % ORDER

    def compute_gate_offset(self, gate: Gate) -> int:
        return self.layout.layers[gate.layer_index].weight_offset * self.unit_sums[gate.layer_index]

    def evaluate_lambda(
        self, point: list[int], beta: int, gamma: int, feature_sums: list[int], label_sum: int
    ) -> int:
        """Returns `Lambda`, the public coefficient of `D~(point)`.

        `feature_sums` holds each `xsum_f`, padded with zeros, and `label_sum` is `ysum`.
        """
        layout = self.layout
        lane_point, sample_point, plane_point = layout.split_point(point)
        lane_eq, sample_eq = build_eq_table(lane_point), build_eq_table(sample_point)
        row_factor = evaluate_eq(self.sample_tau, sample_point)
        terms: list[tuple[int, int]] = []  # (plane, addend)

        for layer, coefficients in zip(layout.layers[:-1], self.unit_coefficients, strict=False):
            for group in range(layer.output_group_count):
                factor = row_factor * sum_lanes(lane_eq, coefficients, group)
                for digit, plane in enumerate(layout.get_hidden_planes(layer, group)):
                    terms.append((plane, factor * 4**digit))

        logit_factor = row_factor * self.unit_coefficients[-1][0]
        digit_values = list_digit_values(LANE_COUNT * len(layout.logit_planes))
        for group, plane in enumerate(layout.logit_planes):
            terms.append((plane, logit_factor * sum_lanes(lane_eq, digit_values, group)))

        score = self.alpha * (sum(sample_eq[: self.row_count]) - label_sum)
        score += self.alpha**2 * label_sum
        terms.append((layout.prediction_plane, lane_eq[layout.prediction_lane] * score))

        for t, gate in enumerate(layout.gates):
            terms.append((gate.sign_plane, pow(gamma, 2 * t + 1, ORDER)))
            for digit, plane in enumerate(range(gate.low_plane, gate.sign_plane)):
                terms.append((plane, pow(gamma, 2 * t + 2, ORDER) * 4**digit))

        for slot, omega in self.compute_slot_coefficients(lane_eq, beta, feature_sums).items():
            plane, sample = divmod(slot, SLOTS_PER_PLANE)
            terms.append((plane, sample_eq[sample] * omega))

        plane_eq = build_eq_table(plane_point)
        return sum(plane_eq[plane] * addend for plane, addend in terms) % ORDER

    def compute_feature_weights(self, point: list[int]) -> list[int]:
        """Returns `xweight_f` for every lane `f` of the first layer's input groups."""
        layer = self.layout.layers[0]
        lane_eq, sample_eq, plane_eq = map(build_eq_table, self.layout.split_point(point))
        weights: list[int] = []
        for group in range(layer.input_group_count):
            factor = 0
            for unit in range(layer.unit_count):
                for digit in range(layer.weight_digit_count):
                    slot = layer.get_weight_slot(group, unit, digit)
                    slot_eq = plane_eq[slot // SLOTS_PER_PLANE] * sample_eq[slot % SLOTS_PER_PLANE]
                    factor += self.unit_coefficients[0][unit] * 4**digit * slot_eq
            weights += (-eq * factor % ORDER for eq in lane_eq)
        return weights

    def compute_slot_coefficients(
        self, lane_eq: list[int], beta: int, feature_sums: list[int]
    ) -> dict[int, int]:
        """Returns `omega(s)` for every model slot `s`."""
        layers = self.layout.layers
        input_groups = [  # (layer index, group, the factor of its weights)
            (0, group, -sum_lanes(lane_eq, feature_sums, group))
            for group in range(layers[0].input_group_count)
        ] + [
            (gate.layer_index, gate.group, pow(beta, t + 1, ORDER))
            for t, gate in enumerate(self.layout.gates)
        ]

        omega = {}
        for index, group, factor in input_groups:
            for unit in range(layers[index].unit_count):
                for digit in range(layers[index].weight_digit_count):
                    slot = layers[index].get_weight_slot(group, unit, digit)
                    omega[slot] = self.unit_coefficients[index][unit] * 4**digit * factor

        for layer, coefficients in zip(layers, self.unit_coefficients, strict=True):
            digit_values = list_digit_values(layer.bias_digit_count)
            for group in range(divide_ceil(layer.bias_digit_count, LANE_COUNT)):
                factor = -self.mu * sum_lanes(lane_eq, digit_values, group)
                for unit in range(layer.unit_count):
                    omega[layer.get_bias_slot(group, unit)] = coefficients[unit] * factor
        return omega
