"""The inner-product arguments that prove the recorded equations (sections 8.3 and 8.6)."""

import math
from collections.abc import Callable, Sequence

from .benchmark_table import BenchmarkClaims, BenchmarkTable
from .errors import VerificationError, check_range
from .expression import Expression, evaluate_polynomial
from .group import IDENTITY, ORDER, Point, combine_points, derive_generator, invert_scalar
from .multilinear import build_eq_table, expand_tensor
from .sumcheck import Sumcheck

TABLE_HINT_LENGTH = 64


def check_hint(
    hint: list[Point],
    fold: list[int],
    generator_weight: int = 1,
    table_weight: int = 0,
    table: Sequence[Point] = (),
) -> None:
    """Recomputes every hint point from the generators and, in version 3, from the table."""
    block_weights = fold[:: len(hint)]
    for j, point in enumerate(hint):
        generators = (derive_generator(b"G", index) for index in range(j, len(fold), len(hint)))
        generator_sum = combine_points(zip(block_weights, generators, strict=True))
        table_sum = combine_points(zip(block_weights, table[j :: len(hint)], strict=False))
        expected = combine_points([(generator_weight, generator_sum), (table_weight, table_sum)])
        if point != expected:
            raise VerificationError(f"hint point {j} is {point.hex()}, expected {expected.hex()}")


def combine_rows(rows: dict[int, Point], row_point: list[int]) -> Point:
    """Returns `C_u`."""
    row_eq = build_eq_table(row_point)
    return combine_points((row_eq[index], commitment) for index, commitment in rows.items())


class Opening:
    """Checks that `digit` is `D~(point)` and that every expression in `sumcheck.recorded` is zero.

    `rows` maps the index of each committed row to its commitment. The constructor draws `lambda`
    and `rho`, and one of the `verify_` methods reads the rest of the proof.
    """

    def __init__(
        self,
        column_variable_count: int,
        rows: dict[int, Point],
        sumcheck: Sumcheck,
        point: list[int],
        digit: Expression,
    ) -> None:
        self.transcript = sumcheck.transcript
        self.column_point = point[:column_variable_count]
        self.q = [0] * column_variable_count
        value_count = sumcheck.messages[-1].indexes.stop
        check_range("hidden value count", value_count, 0, 2**column_variable_count)

        lambda_, rho = self.transcript.draw_point(2)
        relation = evaluate_polynomial([digit * -1, *sumcheck.recorded], lambda_)  # <M, A0> - Y
        self.inner_product = -relation.constant  # Y
        self.message_weights = {}  # The nonzero entries of A.
        message_terms = []
        for k, message in enumerate(sumcheck.messages, start=1):
            message_terms.append((pow(rho, k, ORDER), message.commitment))
            factor = pow(rho, -k, ORDER)
            for index in message.indexes:
                self.message_weights[index] = relation.coefficients.get(index, 0) * factor
        self.message_commitment = combine_points(message_terms)  # C_M
        self.q_terms = [(1, combine_rows(rows, point[column_variable_count:]))]  # The terms of Q.

    def read_cross_terms(self, exponents: list[int]) -> tuple[int, int]:
        """Reads the point that `x^k` multiplies for each exponent `k`, and returns `x` and `xi`."""
        cross_terms = {k: self.transcript.read_point() for k in exponents}
        x, xi = self.transcript.draw_point(2)
        self.q_terms.append((x, self.message_commitment))
        self.q_terms.append((xi * self.inner_product, derive_generator(b"U")))
        self.q_terms += [(xi * pow(x, k, ORDER), term) for k, term in cross_terms.items()]
        return x, xi

    def run_folding_rounds(self, indexes: range) -> None:
        for k in reversed(indexes):
            left, right = self.transcript.read_point(), self.transcript.read_point()
            self.q[k] = self.transcript.draw_challenge()
            self.q_terms += [(invert_scalar(self.q[k]), left), (self.q[k], right)]

    def read_schnorr_proof(self) -> tuple[Point, int, int, int]:
        """Returns `Nonce`, `zeta`, `f1` and `f2`."""
        nonce, zeta = self.transcript.read_point(), self.transcript.draw_challenge()
        return nonce, zeta, self.transcript.read_scalar(), self.transcript.read_scalar()

    def evaluate_eqfold(self, point: list[int]) -> int:
        check_range("coordinate count", len(point), 0, len(self.q))
        return math.prod(1 - p + q * p for p, q in zip(point, self.q, strict=False)) % ORDER

    def compute_b_final(self, x: int, fold: list[int]) -> int:
        """Returns the `b_final` of section 8.3."""
        folded = sum(weight * fold[index] for index, weight in self.message_weights.items())
        return self.evaluate_eqfold(self.column_point) + invert_scalar(x) * folded

    def verify_without_table(self, hint_length: int) -> None:
        """Follows section 8.3."""
        x, xi = self.read_cross_terms([-1, 1])
        hint_variable_count = hint_length.bit_length() - 1  # h
        self.run_folding_rounds(range(hint_variable_count, len(self.q)))
        hint = [self.transcript.read_point() for _ in range(hint_length)]
        self.run_folding_rounds(range(hint_variable_count))
        nonce, zeta, f1, f2 = self.read_schnorr_proof()

        fold = expand_tensor((1, q) for q in self.q)
        check_final_equation(
            [
                (zeta, combine_points(self.q_terms)),
                (1, nonce),
                (-f1, combine_points(zip(fold, hint, strict=False))),
                (-f1 * self.compute_b_final(x, fold) * xi, derive_generator(b"U")),
                (-f2, derive_generator(b"H")),
            ]
        )
        check_hint(hint, fold)

    def verify_with_table(
        self, table: BenchmarkTable, build_claims: Callable[[int], BenchmarkClaims]
    ) -> None:
        """Follows section 8.6. `build_claims` receives `kappa`."""
        claims = build_claims(self.transcript.draw_challenge())
        self.inner_product += claims.stated
        x, xi = self.read_cross_terms([-3, -2, -1, 1, 2, 3])
        self.run_folding_rounds(range(len(self.q)))
        nonce, zeta, f1, f2 = self.read_schnorr_proof()
        hint = [self.transcript.read_point() for _ in range(TABLE_HINT_LENGTH)]

        fold = expand_tensor((1, q) for q in self.q)
        inverse_fold = expand_tensor((1, invert_scalar(q)) for q in self.q)
        b_final, w_final = self.compute_b_final(x, fold), 0
        stride_bits = table.stride_variable_count  # bT
        for exponent, combination in enumerate(claims.combinations, start=2):
            b_final += self.evaluate_eqfold(combination.point[stride_bits:]) * pow(
                x, -exponent, ORDER
            )
            for m, eq in enumerate(build_eq_table(combination.point[:stride_bits])):
                w_final += (x**exponent * eq) * sum(
                    weight * inverse_fold[(series << stride_bits) + m]
                    for series, weight in combination.weights.items()
                )

        zeta_inverse = invert_scalar(zeta)
        check_final_equation(
            [
                *self.q_terms,
                (zeta_inverse, nonce),
                (-zeta_inverse * f1 * b_final * xi, derive_generator(b"U")),
                (-zeta_inverse * f2, derive_generator(b"H")),
                *zip(fold, hint, strict=False),
            ]
        )
        check_hint(hint, fold, -f1 * zeta_inverse, w_final, table.compute_points())


def check_final_equation(terms: list[tuple[int, Point]]) -> None:
    if combine_points(terms) != IDENTITY:
        raise VerificationError("the final equation of the opening does not hold")
