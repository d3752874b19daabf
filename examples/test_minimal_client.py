"""The example client gives signatures the verdicts of ZIP 215, as validators do."""

import hashlib
from itertools import product

import pytest
from minimal_client import ACK_DOMAIN, Statement, compute_hash, is_valid_signature
from nacl.bindings import crypto_core_ed25519_add, crypto_scalarmult_ed25519_base_noclamp

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
MODULUS = 2**255 - 19
ORDER_8_Y = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
# Every encoding of a point of small order, including those with an unreduced y or a wrong sign.
SMALL_ORDER_POINTS = [
    (y | sign << 255).to_bytes(32, "little")
    for y in (1, ORDER_8_Y, MODULUS - ORDER_8_Y, 0, MODULUS - 1, MODULUS, MODULUS + 1)
    for sign in (0, 1)
]
IDENTITY, ORDER_8_POINT = SMALL_ORDER_POINTS[0], SMALL_ORDER_POINTS[2]
SECRET, NONCE, DIGEST = 1234567, 7654321, bytes(32)


def compute_point(scalar, torsion):
    point = crypto_scalarmult_ed25519_base_noclamp(scalar.to_bytes(32, "little"))
    return crypto_core_ed25519_add(point, torsion)


def sign_digest(digest, key_torsion=IDENTITY, nonce_torsion=IDENTITY, response_offset=0):
    key, nonce_point = compute_point(SECRET, key_torsion), compute_point(NONCE, nonce_torsion)
    challenge = int.from_bytes(hashlib.sha512(nonce_point + key + digest).digest(), "little")
    response = (NONCE + challenge * SECRET) % GROUP_ORDER + response_offset
    return key, nonce_point + response.to_bytes(32, "little")


@pytest.mark.parametrize("torsions", list(product([IDENTITY, ORDER_8_POINT], repeat=2)))
def test_accepts_a_receipt_whose_signer_adds_torsion_components(torsions):
    transaction_id = bytes(32)
    digest = compute_hash(ACK_DOMAIN, bytes(32) + (7).to_bytes(8, "little") + transaction_id)
    key, signature = sign_digest(digest, *torsions)
    configuration = {"configuration_hash": "00" * 32, "validators": [{"public_key": key.hex()}]}
    statement = Statement(configuration, 7, ACK_DOMAIN, transaction_id)
    statement.verify_certificate([{"signer": 0, "signature": signature.hex()}])


def test_accepts_every_encoding_of_points_of_small_order():
    for key, nonce_point in product(SMALL_ORDER_POINTS, repeat=2):
        assert is_valid_signature(key, nonce_point + bytes(32), DIGEST)


@pytest.mark.parametrize("response_offset", [1, GROUP_ORDER])
def test_rejects_a_wrong_or_unreduced_response(response_offset):
    assert not is_valid_signature(*sign_digest(DIGEST, response_offset=response_offset), DIGEST)


def test_rejects_malformed_keys_and_signatures():
    key, signature = sign_digest(DIGEST)
    off_curve = (2).to_bytes(32, "little")
    assert not is_valid_signature(off_curve, signature, DIGEST)
    assert not is_valid_signature(key, off_curve + signature[32:], DIGEST)
    assert not is_valid_signature(key, signature[:63], DIGEST)
    assert not is_valid_signature(key, signature + b"\0", DIGEST)
