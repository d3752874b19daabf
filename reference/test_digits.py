"""Proves with z3 that a unit's digits determine its sign and activation, for every layer shape.

The model follows sections 3, 4 and 7 of docs/proof.md, not the Rust code.
"""

import itertools

import pytest
import z3
from zkpot_reference.group import ORDER

ACTIVATION_CAPS = [0, 18, 24, 32]  # By the number of hidden layers.
SOLVER_TIMEOUT_MS = 60_000


def list_shapes():
    """Returns each (sum_bits, shift, is_output) that a layer of any architecture has."""
    shapes = set()
    for (depth, narrow_cap), first_fan_in in itertools.product(
        enumerate(ACTIVATION_CAPS), range(13)
    ):
        extra_bits = max(0, (20 + first_fan_in | 1) - 25)
        # Narrow within format 1, narrow beyond it, and wide.
        precisions = [(13, 7, narrow_cap), (13, 7, narrow_cap + extra_bits), (26, 15, 38)]
        for (input_bits, weight_bits, cap), fan_in_bits in itertools.product(
            precisions[first_fan_in > 7 :], itertools.product(range(8), repeat=depth)
        ):
            for layer, fan_in in enumerate([first_fan_in, *fan_in_bits]):
                sum_bits = (input_bits + weight_bits + fan_in) | 1
                shift = max(0, sum_bits + 1 - cap) if layer < depth else 0
                shapes.add((sum_bits, shift, layer == depth))
                input_bits = sum_bits + 1 - shift
    return sorted(shapes)


def search_counterexample(sum_bits, shift, is_output, max_digit=3, sum_excess=0):
    """Searches for digits that satisfy the unit's equation with a wrong sign or activation."""
    sign_index = (sum_bits + 1) // 2
    digit_count = -(-(sign_index + 1) // 16) * 16 if is_output else sign_index + 1
    digits = z3.Ints([f"d{index}" for index in range(digit_count)])
    total, bias, wrap_count = z3.Ints("total bias wrap_count")
    solver, bound = z3.Solver(), 2**sum_bits
    solver.set(timeout=SOLVER_TIMEOUT_MS)
    solver.add(*(z3.And(digit >= 0, digit <= max_digit) for digit in digits))
    solver.add(-bound < total, total < bound + sum_excess, -bound <= bias, bias < bound)
    value = total + bias
    number = sum(4**index * digit for index, digit in enumerate(digits))
    solver.add(number == value + 2 * bound + wrap_count * ORDER)

    magnitude = sum(4**index * digit for index, digit in enumerate(digits[shift // 2 : sign_index]))
    is_quotient = z3.And(magnitude * 2**shift <= value, value < (magnitude + 1) * 2**shift)
    sign = digits[sign_index]
    solver.add(z3.Not(z3.If(value >= 0, z3.And(sign == 1, is_quotient), sign == 0)))
    return solver.check()


@pytest.mark.parametrize("shape", list_shapes(), ids=str)
def test_digits_determine_the_sign_and_activation(shape):
    assert search_counterexample(*shape) == z3.unsat


@pytest.mark.parametrize("weakening", [{"max_digit": 4}, {"sum_excess": 2}], ids=str)
def test_weaker_bounds_have_a_counterexample(weakening):
    assert all(search_counterexample(*shape, **weakening) == z3.sat for shape in list_shapes())
