"""Verifies a network's proof (sections 8.1, 8.2 and 8.5)."""

from dataclasses import dataclass

from .benchmark_table import (
    INPUT_LABEL_SERIES,
    BenchmarkClaims,
    SeriesCombination,
    build_input_table,
)
from .commitment import read_rows
from .constraints import Constraints
from .errors import check_equal
from .expression import Expression, evaluate_polynomial
from .inputs import Benchmark, Statement
from .layout import LANE_VARIABLE_COUNT, Layout
from .multilinear import evaluate_eq, evaluate_extension
from .network_inputs import list_input_columns
from .opening import Opening
from .shapes import Architecture
from .sumcheck import Sumcheck, evaluate_range_polynomial
from .transcript import Transcript

ROUND_DEGREE = 5


@dataclass(frozen=True)
class Reduction:
    """The verifier's values after step 11."""

    point: list[int]  # r
    beta: int
    gamma: int
    digit: Expression  # d
    remainder: Expression  # claim - eq(tau, r) range_0


def verify_network(
    benchmark: Benchmark, statement: Statement, architecture: Architecture, proof: bytes
) -> None:
    options, version = architecture.input_options, statement.proof_version
    input_columns = list_input_columns(benchmark, options)
    check_equal("input count", architecture.feature_count, len(input_columns))
    table = build_input_table(benchmark, options, input_columns) if version == 3 else None
    row_count = len(benchmark.rows)
    layout = Layout(architecture, row_count, table.column_variable_count if table else None)
    hint_length, sum_count = statement.get_hint_length(), architecture.count_feature_sums(version)
    expected_length = layout.get_proof_length(sum_count, hint_length, version)
    check_equal("proof length", len(proof), expected_length)

    transcript = Transcript(benchmark, statement, proof)
    row_indexes = layout.list_row_indexes()
    rows = read_rows(transcript, benchmark, statement, row_indexes, layout.model_plane_count)

    tau = transcript.draw_point(layout.variable_count)
    _, sample_tau, _ = layout.split_point(tau)
    if table:
        feature_sums, feature_total = [], transcript.read_scalar()
    else:
        feature_sums = [evaluate_extension(column, sample_tau) for column in input_columns]
        feature_total = sum(feature_sums)
        for feature, expected in enumerate(feature_sums[:sum_count]):
            check_equal(f"feature sum {feature}", transcript.read_scalar(), expected)
    constraints = Constraints(row_count, layout, tau, transcript.draw_challenge())

    sumcheck = Sumcheck(transcript)
    sumcheck.claim = Expression(constraints.compute_target(statement, feature_total))
    reduction = reduce_constraints(sumcheck, constraints)
    point, digit = reduction.point, reduction.digit
    _, sample_point, _ = layout.split_point(point)
    if table:
        feature_terms, label_sum = transcript.read_scalar(), transcript.read_scalar()
    else:
        feature_terms, label_sum = 0, evaluate_extension(benchmark.labels, sample_point)
    coefficient = constraints.evaluate_lambda(
        point, reduction.beta, reduction.gamma, feature_sums, label_sum
    )
    sumcheck.recorded.append(reduction.remainder - digit * (coefficient + feature_terms))

    def build_claims(kappa: int) -> BenchmarkClaims:
        feature_weights = constraints.compute_feature_weights(point)[: len(input_columns)]
        weights = {1 + f: kappa + kappa**2 * weight for f, weight in enumerate(feature_weights)}
        return BenchmarkClaims(
            kappa * feature_total + kappa**2 * feature_terms + kappa**3 * label_sum,
            (
                SeriesCombination(sample_tau, weights),
                SeriesCombination(sample_point, {INPUT_LABEL_SERIES: kappa**3}),
            ),
        )

    opening = Opening(layout.column_variable_count, rows, sumcheck, point, digit)
    if table:
        opening.verify_with_table(table, build_claims)
    else:
        opening.verify_without_table(hint_length)


def reduce_constraints(sumcheck: Sumcheck, constraints: Constraints) -> Reduction:
    """Runs steps 3 to 11."""
    layout = constraints.layout
    lane_point = sumcheck.run_rounds(LANE_VARIABLE_COUNT, ROUND_DEGREE)
    weights = sumcheck.read_hidden_message(len(layout.gates))
    beta = sumcheck.transcript.draw_challenge()
    offsets = map(constraints.compute_gate_offset, layout.gates)
    weight_sums = (weight + offset for weight, offset in zip(weights, offsets, strict=True))
    sumcheck.claim += evaluate_polynomial(weight_sums, beta) * beta

    sample_point = sumcheck.run_rounds(layout.sample_variable_count, ROUND_DEGREE)
    *activations, product = sumcheck.read_hidden_message(2 * len(layout.gates) + 1)
    gamma = sumcheck.transcript.draw_challenge()
    sumcheck.claim += product * evaluate_eq(constraints.sample_tau, sample_point)
    sumcheck.claim += evaluate_polynomial(activations, gamma) * gamma

    plane_point = sumcheck.run_rounds(layout.plane_variable_count, ROUND_DEGREE)
    point = lane_point + sample_point + plane_point
    gates = zip(activations[0::2], activations[1::2], weights, strict=True)
    digit, range_value = record_products(sumcheck, [f for gate in gates for f in gate], product)
    remainder = sumcheck.claim - range_value * evaluate_eq(constraints.tau, point)
    return Reduction(point, beta, gamma, digit, remainder)


def record_products(
    sumcheck: Sumcheck, gate_factors: list[Expression], product: Expression
) -> tuple[Expression, Expression]:
    """Runs steps 8 to 11 and returns `d` and `range_0`."""
    digit, *values = sumcheck.read_hidden_message(len(gate_factors) + 10)
    range_coefficients, gate_coefficients, masks = values[:5], values[5:8], values[8:]
    theta = sumcheck.transcript.draw_challenge()
    masked = sumcheck.read_masked_values([digit, *gate_factors], masks, theta)

    masked_range = evaluate_range_polynomial(masked[0])
    sumcheck.recorded.append(evaluate_polynomial(range_coefficients, theta) - masked_range)

    masked_gates = zip(masked[1::3], masked[2::3], masked[3::3], strict=True)
    masked_product = sum(s * h * w for s, h, w in masked_gates)
    sumcheck.recorded.append(
        evaluate_polynomial([product, *gate_coefficients], theta) - masked_product
    )
    return digit, range_coefficients[0]
