"""Verifies a network's proof (sections 8.1 and 8.2)."""

from .commitment import read_rows
from .constraints import Constraints
from .errors import check_equal
from .expression import Expression, evaluate_polynomial
from .inputs import Benchmark, Statement
from .layout import LANE_VARIABLE_COUNT, Layout
from .multilinear import evaluate_eq
from .network_inputs import list_input_columns
from .opening import verify_opening
from .shapes import Architecture
from .sumcheck import Sumcheck, evaluate_range_polynomial
from .transcript import Transcript

ROUND_DEGREE = 5


def verify_network(
    benchmark: Benchmark, statement: Statement, architecture: Architecture, proof: bytes
) -> None:
    input_columns = list_input_columns(benchmark, architecture.input_options)
    check_equal("input count", architecture.feature_count, len(input_columns))
    layout = Layout(architecture, len(benchmark.rows))
    hint_length = statement.get_hint_length()
    sum_count = architecture.count_feature_sums(statement.proof_version)
    check_equal("proof length", len(proof), layout.get_proof_length(sum_count, hint_length))

    transcript = Transcript(benchmark, statement, proof)
    row_indexes = layout.list_row_indexes()
    rows = read_rows(transcript, benchmark, statement, row_indexes, layout.model_plane_count)

    tau = transcript.draw_point(layout.variable_count)
    sums = [transcript.read_scalar() for _ in range(sum_count)]
    constraints = Constraints(benchmark, input_columns, layout, tau, transcript.draw_challenge())
    for feature, value in enumerate(sums):
        check_equal(f"feature sum {feature}", value, constraints.feature_sums[feature])

    sumcheck = Sumcheck(transcript)
    sumcheck.claim = Expression(constraints.compute_target(statement))
    point, digit = reduce_constraints(sumcheck, constraints, tau)
    verify_opening(layout.column_variable_count, hint_length, rows, sumcheck, point, digit)


def reduce_constraints(
    sumcheck: Sumcheck, constraints: Constraints, tau: list[int]
) -> tuple[list[int], Expression]:
    """Runs steps 3 to 12 and returns `r` and `d`, the claimed value of `D~(r)`."""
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
    sumcheck.recorded.append(
        sumcheck.claim
        - range_value * evaluate_eq(tau, point)
        - digit * constraints.evaluate_lambda(point, beta, gamma)
    )
    return point, digit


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
