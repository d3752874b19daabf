"""ristretto255, through libsodium, and the generators (sections 1 and 5)."""

import hashlib
from collections.abc import Iterable
from functools import cache
from typing import NewType

import rbcl

from .errors import VerificationError

ORDER = 2**252 + 27742317777372353535851937790883648493
ELEMENT_LENGTH = 32

Point = NewType("Point", bytes)
"""A canonical encoding, so equal points are equal byte strings."""

IDENTITY = Point(bytes(ELEMENT_LENGTH))


def decode_point(encoding: bytes) -> Point:
    # libsodium 1.0.18 ignores bit 255, which RFC 9496 requires to be clear.
    if encoding[-1] >= 128 or not rbcl.crypto_core_ristretto255_is_valid_point(encoding):
        raise VerificationError(f"{encoding.hex()} is not a canonical point")
    return Point(encoding)


def decode_scalar(encoding: bytes) -> int:
    scalar = int.from_bytes(encoding, "little")
    if scalar >= ORDER:
        raise VerificationError(f"{encoding.hex()} is not a canonical scalar")
    return scalar


def invert_scalar(scalar: int) -> int:
    return pow(scalar, -1, ORDER)


def combine_points(terms: Iterable[tuple[int, Point]]) -> Point:
    """Returns the sum of `scalar * point` over `terms`."""
    total = IDENTITY
    for scalar, point in terms:
        product = point
        if scalar != 1:
            encoding = (scalar % ORDER).to_bytes(ELEMENT_LENGTH, "little")
            product = rbcl.crypto_scalarmult_ristretto255_allow_scalar_zero(encoding, point)
        total = rbcl.crypto_core_ristretto255_add(total, product)
    return total


@cache
def derive_generator(name: bytes, index: int = 0) -> Point:
    digest = hashlib.sha512(b"zkpot/generator/v1" + name + index.to_bytes(4, "little")).digest()
    return Point(rbcl.crypto_core_ristretto255_from_hash(digest))
