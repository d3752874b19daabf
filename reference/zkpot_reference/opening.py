"""The inner-product argument that proves the recorded equations (section 8.3)."""

from .errors import VerificationError
from .expression import Expression, evaluate_polynomial
from .group import ORDER, Point, combine_points, derive_generator, invert_scalar
from .multilinear import build_eq_table, expand_tensor
from .sumcheck import Sumcheck


def check_hint(hint: list[Point], fold: list[int]) -> None:
    """Step 6: recomputes every hint point from the generators."""
    for j, point in enumerate(hint):
        expected = combine_points(
            (fold[start], derive_generator(b"G", start + j))
            for start in range(0, len(fold), len(hint))
        )
        if point != expected:
            raise VerificationError(f"hint point {j} is {point.hex()}, expected {expected.hex()}")


def combine_rows(rows: dict[int, Point], row_point: list[int]) -> Point:
    """Returns `C_u`."""
    row_eq = build_eq_table(row_point)
    return combine_points((row_eq[index], commitment) for index, commitment in rows.items())


def verify_opening(
    column_variable_count: int,
    hint_length: int,
    rows: dict[int, Point],
    sumcheck: Sumcheck,
    point: list[int],
    digit: Expression,
) -> None:
    """Checks that `digit` is `D~(point)` and that every expression in `sumcheck.recorded` is zero.

    `rows` maps the index of each committed row to its commitment.
    """
    transcript = sumcheck.transcript
    lambda_, rho = transcript.draw_challenge(), transcript.draw_challenge()
    relation = evaluate_polynomial([digit * -1, *sumcheck.recorded], lambda_)  # <M, A0> - Y

    cross_terms = transcript.read_point(), transcript.read_point()
    x, xi = transcript.draw_challenge(), transcript.draw_challenge()
    x_inverse = invert_scalar(x)
    q_terms = [  # The terms of Q.
        (1, combine_rows(rows, point[column_variable_count:])),
        (xi * -relation.constant, derive_generator(b"U")),
        (xi * x_inverse, cross_terms[0]),
        (xi * x, cross_terms[1]),
    ]
    a = {}  # The nonzero entries of A.
    for k, message in enumerate(sumcheck.messages, start=1):
        q_terms.append((x * pow(rho, k, ORDER), message.commitment))
        for index in message.indexes:
            a[index] = relation.coefficients.get(index, 0) * pow(rho, -k, ORDER)

    hint: list[Point] = []
    q = [0] * column_variable_count
    for k in reversed(range(len(q))):
        if 2 ** (k + 1) == hint_length:
            hint = [transcript.read_point() for _ in range(hint_length)]
        left, right = transcript.read_point(), transcript.read_point()
        q[k] = transcript.draw_challenge()
        q_terms += [(invert_scalar(q[k]), left), (q[k], right)]

    nonce = transcript.read_point()
    zeta = transcript.draw_challenge()
    f1, f2 = transcript.read_scalar(), transcript.read_scalar()

    fold = expand_tensor((1, q_k) for q_k in q)
    check_hint(hint, fold)

    g_final = combine_points(zip(fold[:hint_length], hint, strict=True))
    b_final = 1
    for r_k, q_k in zip(point[: len(q)], q, strict=True):
        b_final = b_final * (1 - r_k + q_k * r_k) % ORDER
    b_final += x_inverse * sum(value * fold[index] for index, value in a.items())

    left_side = combine_points([(zeta, combine_points(q_terms)), (1, nonce)])
    right_side = combine_points(
        [(f1, g_final), (f1 * b_final * xi, derive_generator(b"U")), (f2, derive_generator(b"H"))]
    )
    if left_side != right_side:
        raise VerificationError("the final equation of the opening does not hold")
